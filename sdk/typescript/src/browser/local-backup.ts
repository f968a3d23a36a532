import { formatHex, parseHex } from "../codec.js";
import type { EvictionBackup } from "../platform.js";

/** Leaves most of the origin's 5 MiB to the application. */
const MAX_TOTAL_LENGTH = 1 << 20;

/**
 * Keeps values in `localStorage`, which Chromium spares when it evicts an origin's databases for lack of disk space. A worker has
 * no such storage, and a page's may be full; a value is then not kept.
 */
export class LocalBackup implements EvictionBackup {
  readonly #storage: Storage | undefined = globalThis.localStorage;
  readonly #prefix: string;
  #totalLength = 0;

  constructor(name: string) {
    this.#prefix = `signonce/backup/${name}/`;
  }

  readAll(): Uint8Array[] {
    const texts = Object.entries<string>(this.#storage ?? {}).flatMap(([key, text]) =>
      key.startsWith(this.#prefix) ? text : [],
    );
    this.#totalLength = texts.join("").length;
    return texts.map(parseHex);
  }

  set(key: string, value: Uint8Array): void {
    const text = formatHex(value);
    this.delete(key);
    if (this.#totalLength + text.length > MAX_TOTAL_LENGTH) return;
    try {
      this.#storage?.setItem(this.#prefix + key, text);
      this.#totalLength += text.length;
    } catch (error) {
      if ((error as Error).name !== "QuotaExceededError") throw error;
    }
  }

  delete(key: string): void {
    this.#totalLength -= this.#storage?.getItem(this.#prefix + key)?.length ?? 0;
    this.#storage?.removeItem(this.#prefix + key);
  }
}
