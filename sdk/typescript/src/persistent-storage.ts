import { platform } from "#platform";
import { createStoreError } from "./store-errors.js";

/** Asks a browser never to evict this origin's stores, and returns whether it agrees. Always true in Node.js. */
export async function requestPersistentStorage(): Promise<boolean> {
  return (await platform.persistence?.request()) ?? true;
}

/** `consequence` says what is refused, and any alternative to persistent storage. */
export function createPersistenceError(consequence: string): Error {
  return createStoreError(
    "ENOTPERSISTENT",
    `the browser may delete this site's data, so ${consequence}. To get persistent storage, allow the site's notifications or install it as an app, outside a private window, and then call requestPersistentStorage()`,
  );
}
