import { type IDBPDatabase, openDB } from "idb";
import { decode, encode, string } from "../codec.js";
import type { Database, KeyRange } from "../store.js";
import { createStoreError } from "../store-errors.js";

const IDENTITY_KEY = "identity";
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
    const released = navigator.locks
      .request(
        `signonce/${name}`,
        { signal: AbortSignal.timeout(LOCK_TIMEOUT_MILLIS) },
        () =>
          new Promise<void>((release) =>
            resolve(async () => {
              release();
              await released;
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
  private constructor(
    private readonly connection: IDBPDatabase,
    private readonly releaseLock: () => Promise<void>,
  ) {}

  static async open(name: string, identity: string, createIfMissing: boolean): Promise<IndexedDatabase> {
    const releaseLock = await acquireLock(name);
    let connection: IDBPDatabase | undefined;
    try {
      connection = await connectDatabase(name);
      const database = new IndexedDatabase(connection, releaseLock);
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
      await releaseLock();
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
    const { store, done } = this.connection.transaction("entries", "readwrite", { durability: "strict" });
    const requests = [...values].map(([key, value]) =>
      value === undefined ? store.delete(key) : store.put(value, key),
    );
    await Promise.all([...requests, done]);
  }

  close(): Promise<void> {
    this.connection.close();
    return this.releaseLock();
  }
}
