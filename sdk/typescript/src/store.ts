import { platform } from "#platform";
import { type Codec, decode } from "./codec.js";

/** Deletes `key` if `value` is absent. */
export type Change = { key: string; value?: Uint8Array };
/** The first `limit` keys in `[gte, lt)`. */
export type KeyRange = { gte: string; lt: string; limit?: number };

/** Sorted entries on a platform's durable storage, which no other opener can use until `close`. */
export interface Database {
  get(key: string): Promise<Uint8Array | undefined>;
  listEntries(range: KeyRange): Promise<[key: string, value: Uint8Array][]>;
  /**
   * Atomically stores `values`, and deletes the keys without one. Resolves when that is durable. The next opening
   * may find the values of a commit whose write or fsync has failed. No other failure may follow the write.
   */
  commit(values: ReadonlyMap<string, Uint8Array | undefined>): Promise<void>;
  close(): Promise<void>;
}

/** Returns the lowest key above all that start with `prefix`, whose last character is ASCII. */
function computeEndKey(prefix: string): string {
  return prefix.slice(0, -1) + String.fromCharCode(prefix.charCodeAt(prefix.length - 1) + 1);
}

/** Ordered, durable writes with group commit. */
export class Store {
  readonly #failures = new WeakSet<object>();
  #queuedChanges: Change[] | undefined;
  #lastCommit: Promise<void> = Promise.resolve();
  #closing: Promise<void> | undefined;

  private constructor(private readonly database: Database) {}

  /** `identity` names the format version and the owner. A store opens only with the identity that created it. */
  static async open(location: string, identity: string, createIfMissing: boolean): Promise<Store> {
    return new Store(await platform.openDatabase(location, identity, createIfMissing));
  }

  /** Returns whether `error` is the failure of one of this store's reads or writes. */
  isFailure(error: unknown): boolean {
    return error instanceof Object && this.#failures.has(error);
  }

  async read<T>(key: string, codec: Codec<T>): Promise<T | undefined> {
    const value = await this.#trackFailure(this.database.get(key));
    return value && decode(codec, value);
  }

  /** Returns up to `limit` entries whose keys start with `prefix`, by the rest of the key, from `firstSuffix` on. */
  async readAll<T>(prefix: string, codec: Codec<T>, firstSuffix = "", limit?: number): Promise<Map<string, T>> {
    const entries = await this.#listEntries({ gte: prefix + firstSuffix, lt: computeEndKey(prefix), limit });
    return new Map(entries.map(([key, value]) => [key.slice(prefix.length), decode(codec, value)]));
  }

  /** Returns the rest of the lowest key that starts with `prefix`. */
  async findFirstKey(prefix: string): Promise<string | undefined> {
    const [entry] = await this.#listEntries({ gte: prefix, lt: computeEndKey(prefix), limit: 1 });
    return entry?.[0].slice(prefix.length);
  }

  /** Applies `changes` atomically. Resolves when they and all earlier writes are durable. A failure is permanent. */
  write(...changes: Change[]): Promise<void> {
    if (changes.length === 0) return this.#lastCommit;
    if (this.#queuedChanges === undefined) {
      const batch: Change[] = [];
      this.#queuedChanges = batch;
      this.#lastCommit = this.#lastCommit
        .finally(() => {
          this.#queuedChanges = undefined;
        })
        .then(() => this.#trackFailure(this.database.commit(new Map(batch.map(({ key, value }) => [key, value])))));
    }
    this.#queuedChanges.push(...changes);
    return this.#lastCommit;
  }

  /** Deletes at most `maxCount` keys in `[firstKey, endKey)`, and returns their number. */
  async deleteRange(firstKey: string, endKey: string, maxCount: number): Promise<number> {
    const entries = await this.#listEntries({ gte: firstKey, lt: endKey, limit: maxCount });
    await this.write(...entries.map(([key]) => ({ key })));
    return entries.length;
  }

  close(): Promise<void> {
    this.#closing ??= Promise.allSettled([this.#lastCommit]).then(() => this.database.close());
    return this.#closing;
  }

  #listEntries(range: KeyRange): Promise<[key: string, value: Uint8Array][]> {
    return this.#trackFailure(this.database.listEntries(range));
  }

  #trackFailure<T>(operation: Promise<T>): Promise<T> {
    return operation.catch((error: unknown) => {
      if (error instanceof Object) this.#failures.add(error);
      throw error;
    });
  }
}
