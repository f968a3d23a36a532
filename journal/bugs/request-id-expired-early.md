# TypeScript forgot a request ID seconds after its result

**Found by.** An independent tester (a model).

**How it showed.** A wallet that had not synchronized for a day, or never, paid or funded again for the same ID.

**Cause.** The answer bore the ledger time of the last synchronization.

**Fix.** Retention starts at the first synchronization after the answer, also for records of 0.3.0. It is 48 h of ledger time, which runs fast after an outage.

**Cost.** Twice as many request records.

**Tests.** `wallet-retry.test.ts`.
