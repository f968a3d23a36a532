import type { Hex } from "./codec.js";
import type { Signer } from "./signer.js";
import type { Database, Store } from "./store.js";
import type { Transport } from "./transport.js";

/** Opens the store of the wallet whose key is `publicKey`. */
export type StoreOpener = (publicKey: Hex, createIfMissing: boolean) => Promise<Store>;

/** A second copy of a few of a store's values, for a platform that may evict the store. It is not durable, so it can be outdated. */
export interface EvictionBackup {
  readAll(): Uint8Array[];
  set(key: string, value: Uint8Array): void;
  delete(key: string): void;
}

/**
 * What differs between Node.js and a browser. The import `#platform` selects the implementation. A `location` is a
 * directory in Node.js, and the name of an IndexedDB database in a browser.
 */
export interface Platform {
  /** Reads a file or, in a browser, a URL. */
  readText(path: string): Promise<string>;
  /** Returns the transport that needs no wallet API. */
  createDirectTransport(): Transport;
  /** Sends an HTTP request that does not keep the process alive. */
  postBytes(
    url: string,
    body: Uint8Array<ArrayBuffer>,
    signal: AbortSignal,
  ): Promise<{ status: number; body: Uint8Array }>;
  openDatabase(location: string, identity: string, createIfMissing: boolean): Promise<Database>;
  /**
   * Stores a wallet's key and creates its store, or fails with the code `EEXIST`. Returns the seed of the key, which is
   * `seed` if that is given. A call after a failed one succeeds.
   */
  createWallet(location: string, seed: Hex | undefined, openStore: StoreOpener, passphrase?: string): Promise<Hex>;
  /** Absent where stores are never evicted. Each method returns whether this origin's stores are exempt from eviction. */
  persistence?: { isGranted(): Promise<boolean>; request(): Promise<boolean> };
  /** Absent where stores are never evicted. */
  openEvictionBackup?(name: string): EvictionBackup;
  /** Keeps the values with the highest keys that fit. */
  openOutcomeBackup?(name: string): Omit<EvictionBackup, "delete">;
  loadSigner(location: string, passphrase?: string): Promise<Signer>;
}
