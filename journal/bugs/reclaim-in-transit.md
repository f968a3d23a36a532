# A reclaimed lock was in no balance field until its credit arrived

**Found by.** An independent tester (a model).

**How it showed.** With a ledger partition paused, a TypeScript wallet showed 0 and never locked the money again. Java showed 0 after the user's own `reclaim`.

**Cause.** The lock was dropped when the ledger closed it, and the wait for the credit counted from the fallback time instead of the reclaim.

**Fix.** The amount is pending unless the account has grown by it, until the next batch is credited. The ledger does not tell the batch of a reclaim, so an unrelated change of
the account at the same moment can misplace it for one batch; `sweep` does not depend on it.

**Cost.** Two fields in the Java checkpoint.

**Tests.** `WalletLifeCycleTest.reclaimAfterTheFallbackTimeIsPendingUntilItsCreditArrives`, `wallet-lifecycle.test.ts`.
