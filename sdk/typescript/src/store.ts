import { createHash } from "node:crypto";
import { mkdir, realpath } from "node:fs/promises";
import { dirname, join } from "node:path";
import { ClassicLevel } from "classic-level";
import { type Codec, decode, EncodingError, encode, prefixed, requireValid, string, struct, u64 } from "./codec.js";
import { type DirectoryLock, lockDirectory } from "./directory-lock.js";
import { checkDatabaseFiles } from "./leveldb-files.js";
import { StoreSeal, syncDirectory } from "./store-seal.js";

const IDENTITY_KEY = "identity";
const SUMMARY_KEY = "summary";
/** Version 0.1.0 would write without updating the summary. This suffix of the identity makes it refuse the store. */
const SEALED_SUFFIX = ", sealed";
const SCAN_BATCH_SIZE = 1024;

/** Deletes `key` if `value` is absent. */
export type Change = { key: string; value?: Uint8Array };
type Database = ClassicLevel<string, Uint8Array>;
/** Part of every commit. `checksum` is the exclusive or of the hashes of all other entries. */
type Summary = { commitCount: bigint; checksum: bigint };

const summaryCodec = prefixed(1, struct<Summary>({ commitCount: u64, checksum: u64 }));

/** A store has lost or changed acknowledged data. Using it could reverse an accepted payment or sign coins twice. */
export class CorruptStoreError extends Error {
  override readonly name = "CorruptStoreError";
}

function hashEntry(key: string, value: Uint8Array | undefined): bigint {
  if (value === undefined) return 0n;
  return createHash("sha256").update(encode(string, key)).update(value).digest().readBigUInt64BE();
}

async function computeChecksum(database: Database): Promise<bigint> {
  let checksum = 0n;
  const iterator = database.iterator();
  for (
    let entries = await iterator.nextv(SCAN_BATCH_SIZE);
    entries.length > 0;
    entries = await iterator.nextv(SCAN_BATCH_SIZE)
  ) {
    for (const [key, value] of entries) if (key !== SUMMARY_KEY) checksum ^= hashEntry(key, value);
  }
  await iterator.close();
  return checksum;
}

/** Compares the entries with their summary, and that with the seal. A store of version 0.1.0 has neither. */
async function verifySummary(database: Database, sealedCount: bigint | undefined): Promise<Summary> {
  const checksum = await computeChecksum(database);
  const encoded = await database.get(SUMMARY_KEY);
  const summary = encoded === undefined ? { commitCount: 0n, checksum } : decode(summaryCodec, encoded);
  requireValid(encoded === undefined || sealedCount !== undefined, "its seal is missing");
  requireValid(
    summary.commitCount >= (sealedCount ?? 0n),
    `it holds ${summary.commitCount} of ${sealedCount} acknowledged commits`,
  );
  requireValid(summary.checksum === checksum, "its entries do not match their checksum");
  return summary;
}

/** Ordered, fsynced writes with group commit, for one opener at a time. A store that is not whole does not open. */
export class Store {
  readonly #lock: DirectoryLock;
  readonly #database: Database;
  readonly #seal: StoreSeal;
  #summary: Summary;
  #queuedChanges: Change[] | undefined;
  #lastCommit: Promise<void> = Promise.resolve();
  #closing: Promise<void> | undefined;

  private constructor(lock: DirectoryLock, database: Database, seal: StoreSeal, summary: Summary) {
    this.#lock = lock;
    this.#database = database;
    this.#seal = seal;
    this.#summary = summary;
  }

  /** `identity` names the format version and the owner. A store opens only with the identity that created it. */
  static async open(directory: string, identity: string, createIfMissing: boolean): Promise<Store> {
    if (createIfMissing) await mkdir(join(directory, "state"), { recursive: true, mode: 0o700 });
    const location = await realpath(join(directory, "state")).catch((error: Error) => {
      throw new Error(`cannot open the store in ${directory}, which may be missing: ${error.message}`);
    });
    const sealPath = `${location}.seal`;
    const lock = await lockDirectory(location);
    let database: Database | undefined;
    let seal: StoreSeal | undefined;
    try {
      const sealedCount = await StoreSeal.readCommitCount(sealPath);
      const exists = await checkDatabaseFiles(location, sealedCount !== undefined);
      requireValid(exists || (createIfMissing && !sealedCount), "its database is missing");
      database = new ClassicLevel(location, { valueEncoding: "view", createIfMissing });
      await database.open().catch((error: Error) => {
        requireValid(!/Corruption/.test(String(error.cause)), String(error.cause));
        throw new Error(`cannot open ${location}, which may be in use: ${error.cause ?? error}`);
      });
      const summary = await verifySummary(database, sealedCount);
      const storedIdentity = await database.get(IDENTITY_KEY).then((value) => value && decode(string, value));
      if (storedIdentity === undefined) {
        requireValid(createIfMissing && summary.checksum === 0n, "its identity is missing");
      } else if (storedIdentity !== identity && storedIdentity !== identity + SEALED_SUFFIX) {
        throw new Error(`${directory} belongs to "${storedIdentity}", not to "${identity}"`);
      }
      seal = await StoreSeal.create(sealPath, summary.commitCount);
      const store = new Store(lock, database, seal, summary);
      if (summary.commitCount === 0n) {
        await Promise.all([location, dirname(dirname(location))].map(syncDirectory));
        await store.write({ key: IDENTITY_KEY, value: encode(string, identity + SEALED_SUFFIX) });
      }
      return store;
    } catch (error) {
      await Promise.allSettled([database?.close(), seal?.close()]);
      await lock.release();
      if (error instanceof EncodingError) throw new CorruptStoreError(`${location} is corrupt: ${error.message}`);
      throw error;
    }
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

  /** Returns the rest of the lowest key that starts with `prefix`. */
  async findFirstKey(prefix: string): Promise<string | undefined> {
    const [key] = await this.#database.keys({ gte: prefix, lt: `${prefix}\x7f`, limit: 1 }).all();
    return key?.slice(prefix.length);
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

  /** Deletes at most `maxCount` keys in `[firstKey, endKey)`, and returns their number. */
  async deleteRange(firstKey: string, endKey: string, maxCount: number): Promise<number> {
    const keys = await this.#database.keys({ gte: firstKey, lt: endKey, limit: maxCount }).all();
    await this.write(...keys.map((key) => ({ key })));
    return keys.length;
  }

  close(): Promise<void> {
    this.#closing ??= Promise.allSettled([this.#lastCommit]).then(async () => {
      await Promise.all([this.#database.close(), this.#seal.close()]).finally(() => this.#lock.release());
    });
    return this.#closing;
  }

  async #commitBatch(changes: Change[]): Promise<void> {
    const values = new Map(changes.map(({ key, value }) => [key, value]));
    const oldValues = await this.#database.getMany([...values.keys()]);
    if (values.size === 0) return;
    const checksum = [...values].reduce(
      (sum, [key, value], index) => sum ^ hashEntry(key, oldValues[index]) ^ hashEntry(key, value),
      this.#summary.checksum,
    );
    this.#summary = { commitCount: this.#summary.commitCount + 1n, checksum };
    values.set(SUMMARY_KEY, encode(summaryCodec, this.#summary));
    await this.#database.batch(
      [...values].map(([key, value]) => (value === undefined ? { type: "del", key } : { type: "put", key, value })),
      { sync: true },
    );
    await this.#seal.writeCommitCount(this.#summary.commitCount);
  }
}
