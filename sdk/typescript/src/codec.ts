import { bytesToHex, concatBytes, hexToBytes } from "#primitives";

/** Lowercase hexadecimal digits. Keys, hashes and signatures use this form, so `===` compares them. */
export type Hex = string;

export const VARINT_LIMIT = 1n << 63n;

/** A value is outside its range, or bytes are not a canonical encoding. */
export class EncodingError extends Error {
  override readonly name = "EncodingError";
}

export function requireValid(condition: boolean, message: string): asserts condition {
  if (!condition) throw new EncodingError(message);
}

export class ByteReader {
  #offset = 0;
  readonly #buffer: Uint8Array;

  constructor(bytes: Uint8Array) {
    this.#buffer = bytes;
  }

  get remainingBytes(): number {
    return this.#buffer.length - this.#offset;
  }

  peekByte(): number | undefined {
    return this.#buffer[this.#offset];
  }

  readBytes(length: number): Uint8Array {
    requireValid(length <= this.remainingBytes, `expected ${length} more bytes at offset ${this.#offset}`);
    this.#offset += length;
    return this.#buffer.subarray(this.#offset - length, this.#offset);
  }
}

export interface Codec<T> {
  write(value: T, chunks: Uint8Array[]): void;
  read(reader: ByteReader): T;
}

export function encode<T>(codec: Codec<T>, value: NoInfer<T>): Uint8Array {
  const chunks: Uint8Array[] = [];
  codec.write(value, chunks);
  return concatBytes(chunks);
}

export function decode<T>(codec: Codec<T>, bytes: Uint8Array): T {
  const reader = new ByteReader(bytes);
  const value = codec.read(reader);
  requireValid(reader.remainingBytes === 0, `${reader.remainingBytes} trailing bytes`);
  return value;
}

export function formatHex(bytes: Uint8Array): Hex {
  return bytesToHex(bytes);
}

export function parseHex(hex: Hex): Uint8Array {
  requireValid(/^[0-9a-f]*$/.test(hex) && hex.length % 2 === 0, "expected pairs of lowercase hexadecimal digits");
  return hexToBytes(hex);
}

/** Derives a codec of `T` from that of its wire form `W`. */
export function transform<W, T>(codec: Codec<W>, fromWire: (wire: W) => T, toWire: (value: T) => W): Codec<T> {
  return {
    write: (value, chunks) => codec.write(toWire(value), chunks),
    read: (reader) => fromWire(codec.read(reader)),
  };
}

/** Applies `isValid` to every value that is encoded or decoded. */
export function constrain<T>(codec: Codec<T>, isValid: (value: T) => boolean, message: string): Codec<T> {
  const checkValue = (value: T): T => {
    requireValid(isValid(value), message);
    return value;
  };
  return transform(codec, checkValue, checkValue);
}

export const empty: Codec<undefined> = { write: () => {}, read: () => undefined };

export const u8: Codec<number> = {
  write: (value, chunks) => void chunks.push(Uint8Array.of(value)),
  read: (reader) => reader.readBytes(1)[0] as number,
};

export const u64: Codec<bigint> = transform(
  fixedHex(8),
  (hex) => BigInt(`0x${hex}`),
  (value) => {
    requireValid(
      typeof value === "bigint" && BigInt.asUintN(64, value) === value,
      `${value} is no bigint in [0, 2^64)`,
    );
    return value.toString(16).padStart(16, "0");
  },
);

export const varint: Codec<bigint> = {
  write(value, chunks) {
    requireValid(
      typeof value === "bigint" && value >= 0n && value < VARINT_LIMIT,
      `${value} is no bigint in [0, 2^63)`,
    );
    const groups: number[] = [];
    let rest = value;
    for (; rest >= 0x80n; rest >>= 7n) groups.push(Number(rest & 0x7fn) | 0x80);
    chunks.push(Uint8Array.of(...groups, Number(rest)));
  },
  read(reader) {
    let value = 0n;
    for (let shift = 0n; shift < 63n; shift += 7n) {
      const group = u8.read(reader);
      value |= BigInt(group & 0x7f) << shift;
      if (group < 0x80) {
        requireValid(group !== 0 || shift === 0n, "a varint is not in its shortest form");
        return value;
      }
    }
    throw new EncodingError("a varint is not below 2^63");
  },
};

/** A varint in `[0, maximum]`, as a number. */
export function boundedVarint(maximum = Number.MAX_SAFE_INTEGER): Codec<number> {
  const bounded = constrain(varint, (value) => value <= maximum, `a varint exceeds its maximum of ${maximum}`);
  return transform(bounded, Number, BigInt);
}

export const count = boundedVarint();

export const bool: Codec<boolean> = transform(
  constrain(u8, (value) => value <= 1, "a bool is neither 0 nor 1"),
  Boolean,
  Number,
);

export const bytes: Codec<Uint8Array> = {
  write(value, chunks) {
    count.write(value.length, chunks);
    chunks.push(value);
  },
  read: (reader) => reader.readBytes(count.read(reader)),
};

export const string: Codec<string> = transform(
  bytes,
  (wire) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(wire),
  (value) => new TextEncoder().encode(value),
);

export function fixedHex(byteCount: number): Codec<Hex> {
  return {
    write(value, chunks) {
      requireValid(value.length === 2 * byteCount, `expected ${2 * byteCount} hexadecimal digits, got ${value.length}`);
      chunks.push(parseHex(value));
    },
    read: (reader) => formatHex(reader.readBytes(byteCount)),
  };
}

export function list<T>(element: Codec<T>, maxCount?: number): Codec<readonly T[]> {
  const length = boundedVarint(maxCount);
  return {
    write(values, chunks) {
      length.write(values.length, chunks);
      for (const value of values) element.write(value, chunks);
    },
    read: (reader) => readRepeated(element, length.read(reader), reader),
  };
}

export function readRepeated<T>(element: Codec<T>, elementCount: number, reader: ByteReader): T[] {
  requireValid(elementCount <= reader.remainingBytes, `a count of ${elementCount} exceeds the remaining bytes`);
  return Array.from({ length: elementCount }, () => element.read(reader));
}

export function optional<T>(codec: Codec<T>): Codec<T | undefined> {
  return {
    write(value, chunks) {
      bool.write(value !== undefined, chunks);
      if (value !== undefined) codec.write(value, chunks);
    },
    read: (reader) => (bool.read(reader) ? codec.read(reader) : undefined),
  };
}

/** Encodes the fields in the order of their declaration in `fields`. */
export function struct<T>(fields: { [Name in keyof T]-?: Codec<T[Name]> }): Codec<T> {
  const names = Object.keys(fields) as (keyof T)[];
  return {
    write(value, chunks) {
      for (const name of names) fields[name].write(value[name], chunks);
    },
    read: (reader) => Object.fromEntries(names.map((name) => [name, fields[name].read(reader)])) as T,
  };
}

/** Prefixes a constant byte: a version, a scheme, or the only tag that exists. */
export function prefixed<T>(expected: number, codec: Codec<T>): Codec<T> {
  return {
    write(value, chunks) {
      u8.write(expected, chunks);
      codec.write(value, chunks);
    },
    read(reader) {
      const actual = u8.read(reader);
      requireValid(actual === expected, `expected version or tag ${expected}, got ${actual}`);
      return codec.read(reader);
    },
  };
}

/** The tag 1 and a value of `first`, or the tag 2 and a value of `second`. */
export function either<A, B>(first: Codec<A>, second: Codec<B>, isFirst: (value: A | B) => boolean): Codec<A | B> {
  const [firstTagged, secondTagged] = [prefixed(1, first), prefixed(2, second)];
  return {
    write: (value, chunks) =>
      isFirst(value) ? firstTagged.write(value as A, chunks) : secondTagged.write(value as B, chunks),
    read: (reader) => (reader.peekByte() === 2 ? secondTagged : firstTagged).read(reader),
  };
}

type Variants<T extends { kind: string }> = {
  [Kind in T["kind"]]: readonly [tag: number, fields: Codec<Omit<Extract<T, { kind: Kind }>, "kind">>];
};

/** A `u8` tag, then the fields of the variant that `kind` names. */
export function union<T extends { kind: string }>(variants: Variants<T>): Codec<T> {
  const entries = Object.entries(variants) as [string, readonly [number, Codec<object>]][];
  return {
    write(value, chunks) {
      const entry = entries.find(([kind]) => kind === value.kind);
      requireValid(entry !== undefined, `unknown kind ${value.kind}`);
      prefixed(...entry[1]).write(value, chunks);
    },
    read(reader) {
      const actualTag = u8.read(reader);
      const entry = entries.find(([, [tag]]) => tag === actualTag);
      requireValid(entry !== undefined, `unknown tag ${actualTag}`);
      return { kind: entry[0], ...entry[1][1].read(reader) } as T;
    },
  };
}

/** A `u8` whose value is `firstId` plus the index of the name. */
export function enumeration<const Name extends string>(firstId: number, names: readonly Name[]): Codec<Name> {
  const getName = (id: number): Name => {
    const name = names[id - firstId];
    requireValid(name !== undefined, `unknown ID ${id}; expected ${firstId} to ${firstId + names.length - 1}`);
    return name;
  };
  return transform(u8, getName, (name) => firstId + names.indexOf(name));
}
