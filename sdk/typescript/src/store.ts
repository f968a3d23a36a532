import { mkdir, open } from "node:fs/promises";
import { dirname, join } from "node:path";
import { ClassicLevel } from "classic-level";
import { type Codec, decode, encode, string } from "./codec.js";

/** Deletes `key` if `value` is absent. */
export type Change = { key: string; value?: Uint8Array };

export async function syncDirectory(directory: string): Promise<void> {
  if (process.platform === "win32") return;
  const handle = await open(directory);
  await handle.sync().finally(() => handle.close());
}

/** Ordered, fsynced writes with group commit. LevelDB's file lock keeps a directory to one process. */
export class Store {
  readonly #database: ClassicLevel<string, Uint8Array>;
  #queuedChanges: Change[] | undefined;
  #lastCommit: Promise<void> = Promise.resolve();

  private constructor(database: ClassicLevel<string, Uint8Array>) {
    this.#database = database;
  }

  /** `identity` names the format version and the owner. A store opens only with the identity that created it. */
  static async open(directory: string, identity: string, createIfMissing: boolean): Promise<Store> {
    const location = join(directory, "state");
    if (createIfMissing) await mkdir(location, { recursive: true, mode: 0o700 });
    const database = new ClassicLevel<string, Uint8Array>(location, { valueEncoding: "view", createIfMissing });
    await database.open().catch((error: Error) => {
      throw new Error(`cannot open ${location}, which may be in use or missing: ${error.cause ?? error}`);
    });
    const store = new Store(database);
    const storedIdentity = await store.read("identity", string);
    if (storedIdentity === undefined && createIfMissing) {
      await store.write({ key: "identity", value: encode(string, identity) });
      await Promise.all([location, directory, dirname(directory)].map(syncDirectory));
    } else if (storedIdentity !== identity) {
      await store.close();
      throw new Error(`${directory} belongs to "${storedIdentity}", not to "${identity}"`);
    }
    return store;
  }

  async read<T>(key: string, codec: Codec<T>): Promise<T | undefined> {
    const value = await this.#database.get(key);
    return value && decode(codec, value);
  }

  /** Returns the entries whose keys start with `prefix`, by the rest of the key. */
  async readAll<T>(prefix: string, codec: Codec<T>): Promise<Map<string, T>> {
    const entries = await this.#database.iterator({ gte: prefix, lt: `${prefix}\x7f` }).all();
    return new Map(entries.map(([key, value]) => [key.slice(prefix.length), decode(codec, value)]));
  }

  /** Applies `changes` atomically. Resolves when they and all earlier writes are durable. A failure is permanent. */
  write(...changes: Change[]): Promise<void> {
    if (this.#queuedChanges === undefined) {
      const batch: Change[] = [];
      this.#queuedChanges = batch;
      this.#lastCommit = this.#lastCommit
        .finally(() => {
          this.#queuedChanges = undefined;
        })
        .then(() => this.#commitBatch(batch));
    }
    this.#queuedChanges.push(...changes);
    return this.#lastCommit;
  }

  /** Deletes the keys in `[firstKey, endKey)`, without an fsync. */
  deleteRange(firstKey: string, endKey: string): Promise<void> {
    return this.#database.clear({ gte: firstKey, lt: endKey });
  }

  async close(): Promise<void> {
    await Promise.allSettled([this.#lastCommit]);
    await this.#database.close();
  }

  #commitBatch(changes: Change[]): Promise<void> {
    return this.#database.batch(
      changes.map(({ key, value }) => (value === undefined ? { type: "del", key } : { type: "put", key, value })),
      { sync: true },
    );
  }
}
