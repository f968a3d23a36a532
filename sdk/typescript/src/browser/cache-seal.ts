const SEAL_URL = "/commit-count";

function formatCacheName(storeName: string): string {
  return `signonce/seal/${storeName}`;
}

/**
 * Counts a store's acknowledged commits outside IndexedDB, which silently drops a truncated log's end and replaces a damaged
 * database by an empty one. The browser does not flush a cache, so after a power loss the count can be too low, but not too high.
 */
export class CacheSeal {
  private constructor(private readonly cache: Cache) {}

  static async open(storeName: string): Promise<CacheSeal> {
    return new CacheSeal(await caches.open(formatCacheName(storeName)));
  }

  static async delete(storeName: string): Promise<void> {
    await caches.delete(formatCacheName(storeName));
  }

  async readCommitCount(): Promise<bigint> {
    return BigInt((await (await this.cache.match(SEAL_URL))?.text()) ?? 0);
  }

  writeCommitCount(commitCount: bigint): Promise<void> {
    return this.cache.put(SEAL_URL, new Response(String(commitCount)));
  }
}
