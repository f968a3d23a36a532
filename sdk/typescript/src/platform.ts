import type { Hex } from "./codec.js";
import type { Signer } from "./signer.js";
import type { Database, Store } from "./store.js";
import type { Transport } from "./transport.js";

/** Opens the store of the wallet whose key is `publicKey`. */
export type StoreOpener = (publicKey: Hex, createIfMissing: boolean) => Promise<Store>;

/**
 * What differs between Node.js and a browser. The import `#platform` selects the implementation. A `location` is a
 * directory in Node.js, and the name of an IndexedDB database in a browser.
 */
export interface Platform {
  /** Reads a file or, in a browser, a URL. */
  readText(path: string): Promise<string>;
  /** Returns the transport that needs no wallet API. */
  createDirectTransport(): Transport;
  openDatabase(location: string, identity: string, createIfMissing: boolean): Promise<Database>;
  /**
   * Stores a wallet's key and creates its store, or fails with the code `EEXIST`. Returns the seed of the key, which is
   * `seed` if that is given. A call after a failed one succeeds.
   */
  createWallet(location: string, seed: Hex | undefined, openStore: StoreOpener): Promise<Hex>;
  loadSigner(location: string): Promise<Signer>;
}
