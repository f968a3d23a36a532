import { type IDBPDatabase, openDB } from "idb";
import { decode, encode, prefixed, string, u64 } from "../codec.js";
import type { Database, KeyRange } from "../store.js";
import { CorruptStoreError, createStoreError } from "../store-errors.js";
import { CacheSeal } from "./cache-seal.js";

const IDENTITY_KEY = "identity";
const COMMIT_COUNT_KEY = "commit-count";
const commitCountCodec = prefixed(1, u64);
/** A page that is being reloaded releases its locks slightly after its successor has started. */
const LOCK_TIMEOUT_MILLIS = 2_000;

export function connectDatabase(name: string): Promise<IDBPDatabase> {
  return openDB(`signonce/${name}`, 1, {
    upgrade(database) {
      database.createObjectStore("entries");
      database.createObjectStore("keys");
    },
  });
}

/** Excludes every other tab and worker of this origin until the returned function is called or this page ends. */
export function acquireLock(name: string): Promise<() => Promise<void>> {
  return new Promise((resolve, reject) => {
    const unlocked = navigator.locks
      .request(
        `signonce/${name}`,
        { signal: AbortSignal.timeout(LOCK_TIMEOUT_MILLIS) },
        () =>
          new Promise<void>((unlock) =>
            resolve(async () => {
              unlock();
              await unlocked;
            }),
          ),
      )
      .catch((error: Error) =>
        reject(error.name === "TimeoutError" ? createStoreError("EBUSY", `"${name}" is in use in another tab`) : error),
      );
  });
}

/** An IndexedDB database with one opener, whose commits resolve only after the browser has flushed them to disk. */
export class IndexedDatabase implements Database {
  #commitCount = 0n;
  #sealFailure: unknown;

  private constructor(
    private readonly connection: IDBPDatabase,
    private readonly seal: CacheSeal,
    private readonly unlock: () => Promise<void>,
  ) {}

  static async open(name: string, identity: string, createIfMissing: boolean): Promise<IndexedDatabase> {
    const unlock = await acquireLock(name);
    let connection: IDBPDatabase | undefined;
    try {
      connection = await connectDatabase(name);
      const database = new IndexedDatabase(connection, await CacheSeal.open(name), unlock);
      await database.#loadCommitCount(name);
      const storedIdentity = await database.get(IDENTITY_KEY).then((value) => value && decode(string, value));
      if (storedIdentity === undefined) {
        if (!createIfMissing) throw createStoreError("ENOENT", `the store "${name}" is missing`);
        await database.commit(new Map([[IDENTITY_KEY, encode(string, identity)]]));
      } else if (storedIdentity !== identity) {
        throw new Error(`"${name}" belongs to "${storedIdentity}", not to "${identity}"`);
      }
      // A browser may evict a database that is not persistent. Some ask the user first, so this does not wait.
      navigator.storage.persist?.().catch(() => {});
      return database;
    } catch (error) {
      connection?.close();
      await unlock();
      throw error;
    }
  }

  get(key: string): Promise<Uint8Array | undefined> {
    return this.connection.get("entries", key);
  }

  async listEntries({ gte, lt, limit }: KeyRange): Promise<[string, Uint8Array][]> {
    if (gte >= lt) return [];
    const range = IDBKeyRange.bound(gte, lt, false, true);
    const { store } = this.connection.transaction("entries");
    const [keys, values] = await Promise.all([store.getAllKeys(range, limit), store.getAll(range, limit)]);
    return keys.map((key, index) => [key as string, values[index]]);
  }

  async commit(values: ReadonlyMap<string, Uint8Array | undefined>): Promise<void> {
    if (this.#sealFailure !== undefined) throw this.#sealFailure;
    const commitCount = ++this.#commitCount;
    const { store, done } = this.connection.transaction("entries", "readwrite", { durability: "strict" });
    const requests = [...values].map(([key, value]) =>
      value === undefined ? store.delete(key) : store.put(value, key),
    );
    await Promise.all([...requests, store.put(encode(commitCountCodec, commitCount), COMMIT_COUNT_KEY), done]);
    // The commit takes effect at the next opening even without its seal, so only later ones may be reported as failed.
    await this.seal.writeCommitCount(commitCount).catch((error) => {
      this.#sealFailure = error;
    });
  }

  close(): Promise<void> {
    this.connection.close();
    return this.unlock();
  }

  async #loadCommitCount(name: string): Promise<void> {
    const [encoded, sealedCount] = await Promise.all([this.get(COMMIT_COUNT_KEY), this.seal.readCommitCount()]);
    this.#commitCount = encoded === undefined ? 0n : decode(commitCountCodec, encoded);
    if (this.#commitCount < sealedCount) {
      throw new CorruptStoreError(
        `the store "${name}" is corrupt: it holds ${this.#commitCount} of ${sealedCount} acknowledged commits`,
      );
    }
  }
}
