import { type Codec, encode, formatHex } from "./codec.js";
import type { Change, Store } from "./store.js";

/** A map in memory whose mutators return the change that makes them durable. */
export class Table<T> {
  private constructor(
    readonly prefix: string,
    readonly codec: Codec<T>,
    readonly entries: Map<string, T>,
  ) {}

  static async load<T>(store: Store, prefix: string, codec: Codec<T>): Promise<Table<T>> {
    return new Table(prefix, codec, await store.readAll(prefix, codec));
  }

  set(key: string, value: T): Change {
    const change = { key: this.prefix + key, value: encode(this.codec, value) };
    this.entries.set(key, value);
    return change;
  }

  /** Like `set`, with no change if the entry has this value already. */
  update(key: string, value: T): Change[] {
    const previous = this.entries.get(key);
    const isEqual =
      previous !== undefined && formatHex(encode(this.codec, previous)) === formatHex(encode(this.codec, value));
    return isEqual ? [] : [this.set(key, value)];
  }

  delete(key: string): Change {
    this.entries.delete(key);
    return { key: this.prefix + key };
  }
}
