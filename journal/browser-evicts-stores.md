# A browser evicted a terminal's pending reversals and a wallet's key

**Found by.** An independent tester (a model).

**How it showed.** With 4% of the disk free, Chromium deleted a closed page's databases. The terminal opened empty, and a failed tap stayed charged.

**Cause.** Chromium denies persistent storage to a site that the user has not engaged with, and evicts its databases and caches together.

**Fix.** A terminal also keeps each failed tap in `localStorage`, which that eviction spares, and restores it at `open`. Undecided taps are not copied: that storage
is written late, so an outdated entry would reverse an accepted tap.

The wallet's key can still be evicted, and its recovery code restores it. Only IndexedDB holds a key that no script can export. Refusing storage that is not
persistent would refuse every new Chromium profile.

**Cost.** Up to 1 MiB of the origin's `localStorage`.

**Test.** `checkEvictedTillReversesFailedTap` in `wallet-pages-test.js`.
