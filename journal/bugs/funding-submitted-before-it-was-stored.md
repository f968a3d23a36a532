# TypeScript submitted a funding that it had failed to store

**Found by.** An independent tester (a model).

**How it showed.** On a full disk `fund` threw, a synchronization carried it out, and the repetition after a restart locked the amount again.

**Cause.** A table changes in memory before its write, and the synchronization read that table.

**Fix.** Every submission of a funding first waits for the store, whose failure is permanent.

**Cost.** None.

**Tests.** `wallet-retry.test.ts`.
