// A till holds a Web Lock for its open request. The browser releases it however the till ends, so a wallet in the same browser
// learns of a cancellation, a reload and a crash alike.
import type { Invoice } from "@signonce/sdk";
import { saveLocalItem } from "./common.js";

const NONCES_ITEM = "signonce-page/local-requests";
const MAX_NONCE_COUNT = 64;

function formatLockName({ paymentId }: Invoice): string {
  return `signonce-page/request/${paymentId.nonce}`;
}

function readLocalNonces(): string[] {
  return localStorage.getItem(NONCES_ITEM)?.split(",") ?? [];
}

/** Returns the function that drops the request. */
export function holdRequest(invoice: Invoice): Promise<() => void> {
  saveLocalItem(NONCES_ITEM, [...readLocalNonces(), invoice.paymentId.nonce].slice(-MAX_NONCE_COUNT).join(","));
  return new Promise((resolve, reject) => {
    navigator.locks.request(formatLockName(invoice), () => new Promise<void>(resolve)).catch(reject);
  });
}

/** Resolves with true once a till of this browser has dropped `invoice`, and at once with false if another device has issued it. */
export async function awaitDrop(invoice: Invoice): Promise<boolean> {
  const name = formatLockName(invoice);
  // Another tab's write to `localStorage` can arrive after its message.
  const isHeld = (await navigator.locks.query()).held?.some((lock) => lock.name === name);
  if (!isHeld) return readLocalNonces().includes(invoice.paymentId.nonce);
  return navigator.locks.request(name, { mode: "shared" }, () => true);
}
