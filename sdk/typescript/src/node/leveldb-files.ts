import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { ByteReader, bytes, count, encode, requireValid, varint } from "../codec.js";

const LOG_BLOCK_BYTES = 32_768;
const LOG_HEADER_BYTES = 7;
const FragmentType = { full: 1, first: 2, middle: 3, last: 4 } as const;
const SECTOR_BYTES = 512;
const TABLE_TRAILER_BYTES = 5;
const TABLE_FOOTER_BYTES = 48;
const TABLE_MAGIC = Buffer.from("57fb808b247547db", "hex");
const EditTag = { logNumber: 2, deletedTable: 6, newTable: 7 } as const;
/** The fields of the other tags of a manifest record. */
const SKIPPED_EDIT_FIELDS = new Map([
  [1, [bytes]],
  [3, [varint]],
  [4, [varint]],
  [5, [varint, bytes]],
  [9, [varint]],
]);

const CRC32C_TABLE = Int32Array.from({ length: 256 }, (_, byte) => {
  let crc = byte;
  for (let bit = 0; bit < 8; bit++) crc = (crc >>> 1) ^ (crc & 1 ? 0x82f63b78 : 0);
  return crc;
});

export function updateCrc(state: number, byte: number): number {
  return (CRC32C_TABLE[(state ^ byte) & 0xff] as number) ^ (state >>> 8);
}

/** Returns the checksum as LevelDB stores it. */
export function maskCrc(state: number): number {
  return (((~state >>> 15) | (~state << 17)) + 0xa282ead8) >>> 0;
}

function hasValidChecksum(log: Buffer, offset: number, endOffset: number): boolean {
  const state = log.subarray(offset + LOG_HEADER_BYTES - 1, endOffset).reduce(updateCrc, -1);
  return maskCrc(state) === log.readUInt32LE(offset);
}

/** Returns where the fragment at `offset` claims to end, or infinity if its header is incomplete. */
function readFragmentEnd(log: Buffer, offset: number): number {
  const dataOffset = offset + LOG_HEADER_BYTES;
  return dataOffset <= log.length ? dataOffset + log.readUInt16LE(offset + 4) : Number.POSITIVE_INFINITY;
}

function isValidFragment(log: Buffer, offset: number): boolean {
  const endOffset = readFragmentEnd(log, offset);
  return endOffset <= log.length && hasValidChecksum(log, offset, endOffset);
}

function startsRecord(log: Buffer, offset: number): boolean {
  const type = log[offset + LOG_HEADER_BYTES - 1];
  return type === FragmentType.full || type === FragmentType.first;
}

/** An interrupted write leaves the file too short, or leaves whole sectors of zeros. A flipped bit does neither. */
function isInterruptedWrite(log: Buffer, offset: number): boolean {
  const endOffset = readFragmentEnd(log, offset);
  if (endOffset === Number.POSITIVE_INFINITY) return true;
  if (endOffset > log.length) return !hasValidChecksum(log, offset, log.length);
  for (let start = offset; start < endOffset; start += SECTOR_BYTES - (start % SECTOR_BYTES)) {
    const sector = log.subarray(start, start + SECTOR_BYTES - (start % SECTOR_BYTES));
    if (sector.every((byte) => byte === 0)) return true;
  }
  return false;
}

/** Returns the records of a log or manifest. Only the last record may be invalid, as each one was fsynced. */
function readLog(log: Buffer, allowsAnyTail: boolean): { records: Buffer[]; hasTornTail: boolean } {
  const records: Buffer[] = [];
  let fragments: Buffer[] = [];
  for (let offset = 0; offset < log.length;) {
    const blockRemainder = LOG_BLOCK_BYTES - (offset % LOG_BLOCK_BYTES);
    if (blockRemainder < LOG_HEADER_BYTES) {
      offset += blockRemainder;
    } else if (isValidFragment(log, offset)) {
      const endOffset = readFragmentEnd(log, offset);
      const type = log[offset + LOG_HEADER_BYTES - 1];
      fragments.push(log.subarray(offset + LOG_HEADER_BYTES, endOffset));
      if (type === FragmentType.full || type === FragmentType.last) {
        records.push(Buffer.concat(fragments));
        fragments = [];
      }
      offset = endOffset;
    } else {
      const message = `the record at offset ${offset} is damaged`;
      requireValid(allowsAnyTail || isInterruptedWrite(log, offset), message);
      for (let later = offset + 1; later < log.length; later++) {
        requireValid(!(startsRecord(log, later) && isValidFragment(log, later)), message);
      }
      return { records, hasTornTail: true };
    }
  }
  return { records, hasTornTail: fragments.length > 0 };
}

/** Returns the number of the oldest log that is still needed, and the numbers of the live tables. */
function readManifest(manifest: Buffer): { logNumber: number; tableNumbers: Set<number> } {
  const state = { logNumber: 0, tableNumbers: new Set<number>() };
  for (const record of readLog(manifest, false).records) {
    for (const reader = new ByteReader(record); reader.remainingBytes > 0;) {
      const tag = count.read(reader);
      if (tag === EditTag.logNumber) {
        state.logNumber = count.read(reader);
      } else if (tag === EditTag.deletedTable || tag === EditTag.newTable) {
        const [, tableNumber] = [count.read(reader), count.read(reader)];
        state.tableNumbers[tag === EditTag.newTable ? "add" : "delete"](tableNumber);
        if (tag === EditTag.newTable) for (const field of [varint, bytes, bytes]) field.read(reader);
      } else {
        const fields = SKIPPED_EDIT_FIELDS.get(tag);
        requireValid(fields !== undefined, `unknown tag ${tag}`);
        for (const field of fields) field.read(reader);
      }
    }
  }
  return state;
}

/** Yields each offset at which a block that starts at `blockOffset` would end in a valid type and checksum. */
function* findBlockEnds(table: Buffer, blockOffset: number, footerOffset: number): Generator<number, undefined> {
  for (let offset = blockOffset, state = -1; offset + TABLE_TRAILER_BYTES <= footerOffset; offset++) {
    const byte = table[offset] as number;
    state = updateCrc(state, byte);
    if (byte <= 1 && maskCrc(state) === table.readUInt32LE(offset + 1)) yield offset + TABLE_TRAILER_BYTES;
  }
}

/**
 * A table is a sequence of blocks that each end in a type and a checksum, and a footer that locates the last two. The index
 * of the others may be compressed, so this searches for them, and backtracks where a block's content resembles its end.
 */
function checkTable(table: Buffer): void {
  const footerOffset = table.length - TABLE_FOOTER_BYTES;
  const blocks = [{ offset: 0, ends: findBlockEnds(table, 0, footerOffset) }];
  const visitedOffsets = new Set<number>();
  let validBytes = 0;
  for (let block = blocks.at(-1); block?.offset !== footerOffset; block = blocks.at(-1)) {
    requireValid(block !== undefined, `the block at offset ${validBytes} is damaged`);
    const offset = block.ends.next().value;
    if (offset === undefined) {
      blocks.pop();
    } else if (!visitedOffsets.has(offset)) {
      visitedOffsets.add(offset);
      validBytes = Math.max(validBytes, offset);
      blocks.push({ offset, ends: findBlockEnds(table, offset, footerOffset) });
    }
  }
  const [metaindexOffset = 0, indexOffset = 0] = blocks.slice(-3).map(({ offset }) => offset);
  const handles = [
    metaindexOffset,
    indexOffset - metaindexOffset - TABLE_TRAILER_BYTES,
    indexOffset,
    footerOffset - indexOffset - TABLE_TRAILER_BYTES,
  ];
  requireValid(blocks.length >= 3, "the index is missing");
  const paddedHandles = Buffer.concat(
    handles.map((value) => encode(count, value)),
    TABLE_FOOTER_BYTES - TABLE_MAGIC.length,
  );
  requireValid(
    Buffer.concat([paddedHandles, TABLE_MAGIC]).equals(table.subarray(footerOffset)),
    "the footer is damaged",
  );
}

function formatFileName(fileNumber: number, extension: string): string {
  return `${String(fileNumber).padStart(6, "0")}.${extension}`;
}

/**
 * Checks the files of a closed LevelDB database, and changes none. LevelDB itself skips damaged log records, ignores a
 * missing log, and reads tables without their checksums; `classic-level` has no option to change that.
 *
 * @param allowsAnyTail whether the last log record may have any damage, because the caller can tell if it was acknowledged
 * @returns whether the database exists
 * @throws EncodingError if a file is damaged or missing
 */
export async function checkDatabaseFiles(location: string, allowsAnyTail: boolean): Promise<boolean> {
  const fileNames = await readdir(location);
  const checkFile = async <T>(fileName: string, check: (content: Buffer) => T): Promise<T> => {
    requireValid(fileNames.includes(fileName), `${fileName} is missing`);
    const content = await readFile(join(location, fileName));
    try {
      return check(content);
    } catch (error) {
      (error as Error).message = `${fileName}: ${(error as Error).message}`;
      throw error;
    }
  };
  if (!fileNames.some((fileName) => /^CURRENT$|\.(log|ldb)$/.test(fileName))) return false;
  const manifestName = await checkFile("CURRENT", (content) => /^(MANIFEST-\d+)\n$/.exec(content.toString())?.[1]);
  requireValid(manifestName !== undefined, "CURRENT names no manifest");
  const { logNumber, tableNumbers } = await checkFile(manifestName, readManifest);
  for (const tableNumber of tableNumbers) await checkFile(formatFileName(tableNumber, "ldb"), checkTable);

  const newerLogNumbers = fileNames
    .filter((fileName) => /^\d+\.log$/.test(fileName))
    .map((fileName) => Number.parseInt(fileName, 10))
    .filter((fileNumber) => fileNumber > logNumber)
    .sort((a, b) => a - b);
  let tornFileName: string | undefined;
  for (const fileNumber of logNumber > 0 ? [logNumber, ...newerLogNumbers] : newerLogNumbers) {
    const fileName = formatFileName(fileNumber, "log");
    const { records, hasTornTail } = await checkFile(fileName, (content) => readLog(content, allowsAnyTail));
    requireValid(tornFileName === undefined || records.length === 0, `${tornFileName} is truncated`);
    if (hasTornTail) tornFileName = fileName;
  }
  return true;
}
