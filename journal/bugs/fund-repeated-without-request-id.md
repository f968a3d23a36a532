# A repeated `fund` without an ID locked the amount twice

**Found by.** An independent tester (a model).

**How it showed.** After an interrupt in Java, and in both SDKs after maintenance had merged the first lock.

**Cause.** An interrupt ended the call with a retryable exception while the funding completed and deleted its request. And a request was dropped as "paid from" whenever
its lock had a signed coin, which merges also cause.

**Fix.** The call ignores interrupts and leaves the flag set. Deleting the request only after the caller has the result was considered, but two concurrent equal calls would then
share one lock. A request now follows its coins through merges and renewals. It ends when a payment or a transfer to another key uses one of those locks, or the ledger refuses it.
Counting only the funded lock left the request for ever after a merge, and dropped a later top-up. Counting every payment after a merge locked the amount twice. TypeScript's own fundings use no request.

**Cost.** An interrupted call lasts until its own timeout. The Java checkpoint has version 5.

**Tests.** `WalletRespendSystemTest.interruptedFundWithoutARequestIdReturnsItsLock`, `WalletRetryTest`, `wallet-retry.test.ts`.
