import { createHash } from "node:crypto";
import { type FileHandle, mkdir, readdir, realpath } from "node:fs/promises";
import { dirname, join } from "node:path";
import { ClassicLevel } from "classic-level";
import { decode, EncodingError, encode, prefixed, requireValid, string, struct, u64 } from "../codec.js";
import type { Database, KeyRange } from "../store.js";
import { CorruptStoreError, createStoreError } from "../store-errors.js";
import { type DirectoryLock, lockDirectory } from "./directory-lock.js";
import { checkDatabaseFiles } from "./leveldb-files.js";
import { openDirectory, StoreSeal, syncDirectory } from "./store-seal.js";

const IDENTITY_KEY = "identity";
const SUMMARY_KEY = "summary";
/** Version 0.1.0 would write without updating the summary. This suffix of the identity makes it refuse the store. */
const SEALED_SUFFIX = ", sealed";
const SCAN_BATCH_SIZE = 1024;

type Level = ClassicLevel<string, Uint8Array>;
/** Part of every commit. `checksum` is the exclusive or of the hashes of all other entries. */
type Summary = { commitCount: bigint; checksum: bigint };

const summaryCodec = prefixed(1, struct<Summary>({ commitCount: u64, checksum: u64 }));

function hashEntry(key: string, value: Uint8Array | undefined): bigint {
  if (value === undefined) return 0n;
  return createHash("sha256").update(encode(string, key)).update(value).digest().readBigUInt64BE();
}

async function computeChecksum(database: Level): Promise<bigint> {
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
async function verifySummary(database: Level, sealedCount: bigint | undefined): Promise<Summary> {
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

/** A LevelDB database with one opener. One that is not whole does not open. */
export class LevelDatabase implements Database {
  readonly #lock: DirectoryLock;
  readonly #database: Level;
  readonly #seal: StoreSeal;
  /** Stays open, so that its fsync works at the descriptor limit. */
  readonly #directory: FileHandle | undefined;
  #summary: Summary;
  #durableLogNames: string | undefined;
  /** Resolves with the error of the seal's last update, if it failed. */
  #sealFailure: Promise<unknown> = Promise.resolve();

  private constructor(
    lock: DirectoryLock,
    database: Level,
    seal: StoreSeal,
    directory: FileHandle | undefined,
    summary: Summary,
  ) {
    this.#directory = directory;
    this.#lock = lock;
    this.#database = database;
    this.#seal = seal;
    this.#summary = summary;
  }

  static async open(directory: string, identity: string, createIfMissing: boolean): Promise<LevelDatabase> {
    if (createIfMissing) await mkdir(join(directory, "state"), { recursive: true, mode: 0o700 });
    const location = await realpath(join(directory, "state")).catch((error: Error) => {
      throw createStoreError("ENOENT", `cannot open the store in ${directory}, which may be missing: ${error.message}`);
    });
    const sealPath = `${location}.seal`;
    const lock = await lockDirectory(location);
    let database: Level | undefined;
    let seal: StoreSeal | undefined;
    let directoryHandle: FileHandle | undefined;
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
      directoryHandle = await openDirectory(location);
      const store = new LevelDatabase(lock, database, seal, directoryHandle, summary);
      if (summary.commitCount === 0n) {
        await Promise.all([location, dirname(dirname(location))].map(syncDirectory));
        await store.commit(new Map([[IDENTITY_KEY, encode(string, identity + SEALED_SUFFIX)]]));
      }
      return store;
    } catch (error) {
      await Promise.allSettled([database?.close(), seal?.close(), directoryHandle?.close()]);
      await lock.unlock();
      if (error instanceof EncodingError) throw new CorruptStoreError(`${location} is corrupt: ${error.message}`);
      throw error;
    }
  }

  get(key: string): Promise<Uint8Array | undefined> {
    return this.#database.get(key);
  }

  listEntries({ gte, lt, limit = Number.POSITIVE_INFINITY }: KeyRange): Promise<[string, Uint8Array][]> {
    return this.#database.iterator({ gte, lt, limit }).all();
  }

  async close(): Promise<void> {
    await this.#sealFailure;
    await Promise.all([this.#database.close(), this.#seal.close(), this.#directory?.close()]).finally(() =>
      this.#lock.unlock(),
    );
  }

  async commit(changedValues: ReadonlyMap<string, Uint8Array | undefined>): Promise<void> {
    const sealFailure = await this.#sealFailure;
    if (sealFailure !== undefined) throw sealFailure;
    const values = new Map(changedValues);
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
    await this.#syncLogNames();
    // The commit takes effect at the next opening even without its seal. So only later ones may be reported as failed, and
    // its caller must not wait for the seal's fsync, during which a crash would leave a tap paid and unreported.
    const sealWrite = this.#seal.writeCommitCount(this.#summary.commitCount);
    this.#sealFailure = sealWrite.then(() => this.#seal.sync()).catch((error: unknown) => error);
    await Promise.allSettled([sealWrite]);
  }

  /** LevelDB starts a new log without an fsync of its directory, so a power loss could drop the log's name. */
  async #syncLogNames(): Promise<void> {
    const { location } = this.#database;
    // The listing only saves the fsync, so its failure must not fail a commit that is already in the log.
    const names = await readdir(location).catch(() => undefined);
    const logNames = names?.filter((name) => name.endsWith(".log")).join();
    if (logNames === undefined || logNames !== this.#durableLogNames) await this.#directory?.sync();
    this.#durableLogNames = logNames;
  }
}
