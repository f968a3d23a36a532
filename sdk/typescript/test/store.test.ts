import assert from "node:assert/strict";
import { execFileSync, spawnSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import {
  appendFileSync,
  cpSync,
  readdirSync,
  readFileSync,
  realpathSync,
  renameSync,
  rmSync,
  symlinkSync,
  truncateSync,
  writeFileSync,
} from "node:fs";
import fsPromises from "node:fs/promises";
import { syncBuiltinESMExports } from "node:module";
import { dirname, join, relative } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Worker } from "node:worker_threads";
import { ClassicLevel } from "classic-level";
import { encode, string } from "../src/codec.js";
import { maskCrc, updateCrc } from "../src/node/leveldb-files.js";
import { StoreSeal } from "../src/node/store-seal.js";
import { Store } from "../src/store.js";
import { CorruptStoreError } from "../src/store-errors.js";
import { createDirectory } from "./fixtures.js";

const IDENTITY = "test";
const OPENER = fileURLToPath(new URL("store-opener.js", import.meta.url));
const ENTRIES = new Map(["a", "b", "c", "d"].map((key) => [key, `the value of ${key}`]));

type Writer = (directory: string, entries: [string, string][]) => Promise<void>;

const writeSealed: Writer = async (directory, entries) => {
  const store = await Store.open(directory, IDENTITY, true);
  for (const [key, value] of entries) await store.write({ key: `entry/${key}`, value: encode(string, value) });
  await store.close();
};

/** Makes the calls to LevelDB that version 0.1.0 makes. */
const writeUnsealed: Writer = async (directory, entries) => {
  const database = new ClassicLevel<string, Uint8Array>(join(directory, "state"), { valueEncoding: "view" });
  await database.put("identity", encode(string, IDENTITY), { sync: true });
  for (const [key, value] of entries) await database.put(`entry/${key}`, encode(string, value), { sync: true });
  await database.close();
};

/** The second open moves the first two entries into a table. */
async function createStore(write: Writer): Promise<string> {
  const directory = createDirectory();
  await write(directory, [...ENTRIES].slice(0, 2));
  await write(directory, [...ENTRIES].slice(2));
  return directory;
}

async function readEntries(directory: string): Promise<Map<string, string>> {
  const store = await Store.open(directory, IDENTITY, true);
  return store.readAll("entry/", string).finally(() => store.close());
}

function listDataFiles(directory: string): string[] {
  return readdirSync(directory, { recursive: true, encoding: "utf8" }).filter((path) =>
    /CURRENT|MANIFEST|\.(log|ldb|seal)$/.test(path),
  );
}

function findLog(directory: string): string {
  return listDataFiles(directory).find((path) => path.endsWith(".log")) as string;
}

function copyWithChange(directory: string, path: string, change: (copiedPath: string) => void): string {
  const copy = createDirectory();
  cpSync(directory, copy, { recursive: true });
  change(join(copy, path));
  return copy;
}

function openInProcess(directory: string): string {
  return execFileSync(process.execPath, [OPENER, directory], { encoding: "utf8" });
}

async function openInWorker(directory: string): Promise<string> {
  const worker = new Worker(OPENER, { argv: [directory], stdout: true });
  const [output] = await Promise.all([text(worker.stdout), once(worker, "exit")]);
  return output;
}

for (const [format, write] of [
  ["a sealed store", writeSealed],
  ["a store of version 0.1.0", writeUnsealed],
] as const) {
  test(`${format} opens whole with large, replaced and compacted entries`, async () => {
    const directory = createDirectory();
    const entries = Array.from({ length: 150 }, (_, index): [string, string] => [
      `${index % 40}`,
      randomBytes(index * 600).toString("hex"),
    ]);
    for (let start = 0; start < entries.length; start += 25) await write(directory, entries.slice(start, start + 25));
    assert.deepEqual(await readEntries(directory), new Map(entries));
    assert.deepEqual(await readEntries(directory), new Map(entries));
  });

  test(`${format} is refused after a bit flip in any byte of any file`, async () => {
    const directory = await createStore(write);
    assert.ok(listDataFiles(directory).some((path) => path.endsWith(".ldb")));
    for (const path of listDataFiles(directory)) {
      for (const [offset, byte] of readFileSync(join(directory, path)).entries()) {
        const copy = copyWithChange(directory, path, (file) =>
          writeFileSync(file, readFileSync(file).fill(byte ^ (1 << (offset % 8)), offset, offset + 1)),
        );
        await assert.rejects(readEntries(copy), CorruptStoreError, `${path} at offset ${offset}`);
      }
    }
  });

  test(`${format} is refused, and stays refused, without any one of its files`, async () => {
    const directory = await createStore(write);
    for (const path of listDataFiles(directory)) {
      const copy = copyWithChange(directory, path, rmSync);
      await assert.rejects(readEntries(copy), CorruptStoreError, path);
      await assert.rejects(readEntries(copy), CorruptStoreError, path);
    }
  });

  test(`${format} is refused with a truncated file`, async () => {
    const directory = await createStore(write);
    // Without a seal, a truncated log looks like an interrupted write.
    for (const path of listDataFiles(directory).filter((name) => write === writeSealed || !name.endsWith(".log"))) {
      const { length } = readFileSync(join(directory, path));
      for (const newLength of [0, length >> 1, length - 1]) {
        const copy = copyWithChange(directory, path, (file) => truncateSync(file, newLength));
        await assert.rejects(readEntries(copy), CorruptStoreError, `${path} at length ${newLength}`);
        await assert.rejects(readEntries(copy), CorruptStoreError, `${path} at length ${newLength}`);
      }
    }
  });

  test(`${format} opens whole after an interrupted write`, async () => {
    const directory = await createStore(write);
    const log = readFileSync(join(directory, findLog(directory)));
    for (const tail of [log.subarray(0, 3), log.subarray(0, 20), Buffer.alloc(4096)]) {
      const copy = copyWithChange(directory, findLog(directory), (file) => appendFileSync(file, tail));
      assert.deepEqual(await readEntries(copy), ENTRIES);
    }
  });
}

test("a crash between a commit and the update of the seal loses nothing", async () => {
  const directory = await createStore(writeSealed);
  const oldSeal = readFileSync(join(directory, "state.seal"));
  await writeSealed(directory, [["e", "unacknowledged"]]);
  writeFileSync(join(directory, "state.seal"), oldSeal);
  assert.deepEqual(await readEntries(directory), new Map([...ENTRIES, ["e", "unacknowledged"]]));
});

test("a commit is reported once its seal is written, and only the next one waits for the seal's fsync", async (context) => {
  const directory = await createStore(writeSealed);
  const sealPath = join(directory, "state.seal");
  const oldSeal = readFileSync(sealPath);
  const store = await Store.open(directory, IDENTITY, true);
  let failSync: (error: Error) => void = () => assert.fail("the seal's fsync has not started");
  context.mock.method(StoreSeal.prototype, "sync", () => new Promise((_, reject) => (failSync = reject)));

  await store.write({ key: "entry/e", value: encode(string, "reported") });

  assert.notDeepEqual(readFileSync(sealPath), oldSeal);
  const nextWrite = store.write({ key: "entry/f", value: encode(string, "refused") });
  failSync(new Error("EIO"));
  await assert.rejects(nextWrite);
  await Promise.allSettled([store.close()]);
  context.mock.restoreAll();
  assert.deepEqual(await readEntries(directory), new Map([...ENTRIES, ["e", "reported"]]));
});

test("a store of version 0.1.0 opens below a directory that its user cannot list", async (context) => {
  const directory = await createStore(writeUnsealed);
  const { open } = fsPromises;
  // File modes do not restrict root, who may run this test.
  const mockedOpen = context.mock.method(fsPromises, "open", (path: string, flags?: string) =>
    path === dirname(realpathSync(directory)) ? Promise.reject({ code: "EACCES" }) : open(path, flags),
  );
  syncBuiltinESMExports();
  context.after(() => {
    mockedOpen.mock.restore();
    syncBuiltinESMExports();
  });
  assert.deepEqual(await readEntries(directory), ENTRIES);
});

test("a sealed store is refused if its database is deleted, or changed by another program", async () => {
  const directory = await createStore(writeSealed);
  const copy = copyWithChange(directory, "state", (path) => rmSync(path, { recursive: true }));
  await assert.rejects(readEntries(copy), CorruptStoreError);
  await writeUnsealed(directory, [["a", "another value"]]);
  await assert.rejects(readEntries(directory), CorruptStoreError);
});

test("a store has one opener, whatever its path, thread or process, and after refused opens too", async () => {
  const directory = await createStore(writeSealed);
  const link = join(createDirectory(), "link");
  symlinkSync(directory, link);
  const store = await Store.open(directory, IDENTITY, false);
  for (const path of [directory, relative(".", directory), `${directory}/state/..`, link]) {
    await assert.rejects(Store.open(path, IDENTITY, false), /in use/);
    assert.match(await openInWorker(path), /in use/);
    assert.match(openInProcess(path), /in use/);
  }
  // Closing any descriptor of this file, as a backup does, releases LevelDB's own lock.
  readFileSync(join(directory, "state", "LOCK"));
  renameSync(directory, `${directory}-renamed`);
  assert.match(openInProcess(`${directory}-renamed`), /in use/);
  renameSync(`${directory}-renamed`, directory);

  await store.close();
  // Neither opener closes the store before it ends.
  assert.equal(openInProcess(link), "opened\n");
  assert.equal(await openInWorker(link), "opened\n");
  assert.deepEqual(await readEntries(directory), ENTRIES);
});

test("a store that its holder has copied keeps a lock that other network namespaces see", async (context) => {
  if (process.platform !== "linux") return context.skip("only Linux has network namespaces");
  assert.ifError(spawnSync("flock", ["--help"]).error);
  const directory = await createStore(writeSealed);
  const tryLock = () => spawnSync("flock", ["-n", join(directory, "state"), "true"]).status;
  const store = await Store.open(directory, IDENTITY, false);
  cpSync(directory, createDirectory(), { recursive: true });
  assert.equal(tryLock(), 1);
  await store.close();
  assert.equal(tryLock(), 0);
});

test("a store opens although a value resembles the end of its table block", async () => {
  const value = Buffer.from("marker\0....");
  const writeTable = async () => {
    const directory = createDirectory();
    const database = new ClassicLevel<string, Uint8Array>(join(directory, "state"), {
      valueEncoding: "view",
      compression: false,
    });
    await database.put("entry", value);
    await database.put("identity", encode(string, IDENTITY));
    await database.compactRange("a", "z");
    await database.close();
    return directory;
  };
  const sample = await writeTable();
  const table = readFileSync(join(sample, listDataFiles(sample).find((path) => path.endsWith(".ldb")) as string));
  const checksumOffset = value.length - 4;
  value.writeUInt32LE(
    maskCrc(table.subarray(0, table.indexOf(value) + checksumOffset).reduce(updateCrc, -1)),
    checksumOffset,
  );

  await assert.doesNotReject(readEntries(await writeTable()));
});
