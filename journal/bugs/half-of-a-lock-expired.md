# A TypeScript wallet let half of a lock expire

**Found by.** An independent tester (a model), by reading the code.

**How it showed.** A synchronization just before a lock's expiry renewed half of it. The other half could not pay until its reclaim.

**Cause.** Each step left half of the balance spendable. Only Java made an exception for the last step.

**Fix.** TypeScript has the same exception.

**Cost.** In that step, none of the moving funds can pay for about a second.

**Test.** `wallet-lifecycle.test.ts`.
