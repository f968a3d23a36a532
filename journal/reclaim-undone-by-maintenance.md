# Maintenance undid `reclaim`

**Found by.** An independent tester (a model).

**How it showed.** The money went into new locks instead of the account.

**Cause.** Renewals and merges ignored who had queued a reclaim.

**Fix.** They skip the locks that the user has reclaimed.

**Cost.** More than eight such locks cannot pay one amount together, and they stay in a compromised committee. That is an open bug; a move that keeps the
fallback time and the reclaim would fix it.

**Tests.** `WalletLifeCycleTest.maintenanceNeitherRenewsNorMergesReclaimedLocks`, `wallet-lifecycle.test.ts`.
