# Maintenance undid `reclaim`

**Found by.** An independent tester (a model).

**How it showed.** The money went into new locks instead of the account.

**Cause.** Renewals and merges ignored who had queued a reclaim.

**Fix.** A lock that the user has reclaimed is not renewed. It is merged, or leaves its committee, only with other reclaimed locks. The new lock has their earliest
fallback time, and the same synchronization queues its reclaim.

The first attempt excluded such locks from every move. Another tester (a model) showed that more than eight could then not pay one amount.

A tester (a model) also found that a Java wallet renewed such locks after a restore from its key. It now takes a reclaim that it finds queued for the user's, as TypeScript does. If maintenance had queued it, that money
returns to the account too.

In TypeScript, `reclaim` skipped a top-up of the open batch, which the same tester found by reading. The next synchronization now queues it.

**Cost.** Merged coins can return earlier than their own lock would have. If the wallet goes off between a move and its reclaim, it queues the reclaim when it is next online.

**Tests.** `WalletLifeCycleTest.maintenanceDoesNotUndoAReclaim`, `restoredWalletDoesNotUndoAReclaim` and `paysItsBalanceFromMoreReclaimedLocksThanOneSpendTakes`, `wallet-lifecycle.test.ts`.
