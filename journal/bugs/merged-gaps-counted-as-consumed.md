# Wallets took the ledger's merged gaps for consumed coins

**Found by.** An independent tester (a model).

**How it showed.** Beyond 1,024 gaps in a lock, paid taps were listed as failed, a transfer was reported as refused and settled, and abandoned taps were never released.

**Cause.** The ledger merges the lowest gaps of `spent`, and only `spentAmount` shows that it has.

**Fix.** Coins that may be hidden count as unspent, so their spends stay tracked. The wallet orders the release of those that are overdue. Hidden coins whose spends it does not
know, as after a restore, still return at the fallback time.

**Cost.** While a lock has hidden coins, its failed taps stay pending in the history.

**Tests.** `WalletRecoveryTest.abandonedTapsInGapsThatTheLedgerHasMergedStayPendingUntilTheyAreReleased`, `wallet-history.test.ts`, `wallet-retry.test.ts`.
