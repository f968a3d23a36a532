import { formatHex, parseHex } from "../codec.js";
import type { EvictionBackup } from "../platform.js";

/**
 * Keeps values in `localStorage`, which Chromium spares when it evicts an origin's databases for lack of disk space. A worker has
 * no such storage, and a page's may be full or damaged; a value is then not kept.
 */
export class LocalBackup implements EvictionBackup {
  readonly #storage: Storage | undefined = globalThis.localStorage;
  readonly #prefix: string;
  #totalLength = 0;

  /** A full backup drops its lowest keys if `replacesOldest`, and otherwise the new value. */
  constructor(
    name: string,
    readonly maxTotalLength: number,
    readonly replacesOldest: boolean,
  ) {
    this.#prefix = `signonce/${name}/`;
  }

  readAll(): Uint8Array[] {
    const texts = Object.entries<string>(this.#storage ?? {}).flatMap(([key, text]) =>
      key.startsWith(this.#prefix) ? text : [],
    );
    this.#totalLength = texts.join("").length;
    return texts.map(parseHex);
  }

  /** Never throws, because a terminal calls it after it has stored the tap's outcome. */
  set(key: string, value: Uint8Array): void {
    try {
      this.#setText(key, formatHex(value));
    } catch {
      // The store has the value.
    }
  }

  #setText(key: string, text: string): void {
    this.delete(key);
    if (this.replacesOldest && this.#totalLength + text.length > this.maxTotalLength) {
      const itemKeys = Object.keys(this.#storage ?? {}).filter((itemKey) => itemKey.startsWith(this.#prefix));
      // Deleting a quarter at once keeps this scan rare.
      for (const itemKey of itemKeys.sort().slice(0, Math.ceil(itemKeys.length / 4)))
        this.delete(itemKey.slice(this.#prefix.length));
    }
    if (this.#totalLength + text.length > this.maxTotalLength) return;
    this.#storage?.setItem(this.#prefix + key, text);
    this.#totalLength += text.length;
  }

  delete(key: string): void {
    this.#totalLength -= this.#storage?.getItem(this.#prefix + key)?.length ?? 0;
    this.#storage?.removeItem(this.#prefix + key);
  }
}
