# A browser evicted a terminal's pending reversals and a wallet's key

**Found by.** An independent tester (a model).

**How it showed.** With 4% of the disk free, Chromium deleted a closed page's databases. The terminal opened empty, and a failed tap stayed charged.

**Cause.** Chromium denies persistent storage to a site that the user has not engaged with, and evicts its databases and caches together.

**Fix.** A terminal also keeps each failed tap in `localStorage`, which that eviction spares, and restores it at `open`. Undecided taps are not copied: that storage
is written late, so an outdated entry would reverse an accepted tap.

It keeps its newest outcomes there too, which are final and so cannot be outdated. For an older tap, `getTap` throws instead of calling it unsent. The till page restores its last sale, and both pages tell the user of the eviction.

The wallet's key can still be evicted, and its recovery code restores it. `localStorage` holds only text that every script of the origin can read, so a key that survives there is one that a script can export. Encrypting it
moves the problem to the second key. Refusing storage that is not persistent would refuse every new Chromium profile.

**Superseded in part.** Storage that is not persistent is now [refused](../decisions/persistent-storage-is-required.md).

**Cost.** About 1.5 MiB of the origin's `localStorage`, plus the keys of the reversals, and one write to it for each tap.

**Tests.** `checkEvictedTillReversesFailedTap` and `checkEvictedPagesKeepTheLastSaleAndReportTheLostKey` in `wallet-pages-test.js`, `terminal.test.ts`.
