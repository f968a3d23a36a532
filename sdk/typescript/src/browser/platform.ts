import { requireValid } from "../codec.js";
import { generateHex } from "../crypto.js";
import type { Platform } from "../platform.js";
import { WebCryptoSigner } from "../signer.js";
import { createStoreError } from "../store-errors.js";
import { CacheSeal } from "./cache-seal.js";
import { acquireLock, connectDatabase, IndexedDatabase } from "./indexed-database.js";
import { LocalBackup } from "./local-backup.js";

const OWNER_KEY_NAME = "owner";
/** These leave most of the origin's 5 MiB of `localStorage` to the application. */
const MAX_REVERSAL_BACKUP_LENGTH = 1 << 20;
const MAX_OUTCOME_BACKUP_LENGTH = 1 << 18;

type StoredKey = Pick<WebCryptoSigner, "publicKey" | "privateKey">;

export const platform: Platform = {
  async readText(url) {
    const response = await fetch(url);
    if (!response.ok) throw new Error(`cannot read ${url}: HTTP status ${response.status}`);
    return response.text();
  },

  createDirectTransport() {
    throw new TypeError("a browser needs the option gatewayUrls");
  },

  async postBytes(url, body, signal) {
    // Without a Content-Type, a browser sends no preflight request.
    const response = await fetch(url, { method: "POST", body, signal });
    return { status: response.status, body: new Uint8Array(await response.arrayBuffer()) };
  },

  openDatabase: (...parameters) => IndexedDatabase.open(...parameters),

  persistence: {
    isGranted: () => navigator.storage.persisted(),
    // A worker cannot ask, but shares the grant of its origin's pages.
    request: () => navigator.storage.persist?.() ?? navigator.storage.persisted(),
  },

  openEvictionBackup: (name) => new LocalBackup(`backup/${name}`, MAX_REVERSAL_BACKUP_LENGTH, false),
  openOutcomeBackup: (name) => new LocalBackup(`outcomes/${name}`, MAX_OUTCOME_BACKUP_LENGTH, true),

  /** The key is stored last, so a store without one that holds only its identity and commit count is the rest of a failed call. */
  async createWallet(name, givenSeed, openStore, passphrase) {
    requireValid(
      passphrase === undefined,
      "passphrase is not supported in a browser, which stores a key that cannot be exported",
    );
    const seed = givenSeed ?? generateHex(32);
    const { publicKey, privateKey } = await WebCryptoSigner.importSeed(seed);
    const unlock = await acquireLock(`${name}/creation`);
    const connection = await connectDatabase(name).catch((error) => unlock().then(() => Promise.reject(error)));
    try {
      if ((await connection.count("keys")) > 0 || (await connection.count("entries")) > 2) {
        throw createStoreError("EEXIST", `the wallet "${name}" already exists`);
      }
      await CacheSeal.delete(name);
      await connection.clear("entries");
      await (await openStore(publicKey, true)).close();
      const transaction = connection.transaction("keys", "readwrite", { durability: "strict" });
      await Promise.all([transaction.store.add({ publicKey, privateKey }, OWNER_KEY_NAME), transaction.done]);
      return seed;
    } finally {
      connection.close();
      await unlock();
    }
  },

  async loadSigner(name) {
    const connection = await connectDatabase(name);
    const key: StoredKey | undefined = await connection.get("keys", OWNER_KEY_NAME).finally(() => connection.close());
    if (key === undefined) throw createStoreError("ENOENT", `this browser holds no wallet "${name}"`);
    return new WebCryptoSigner(key.publicKey, key.privateKey);
  },
};
