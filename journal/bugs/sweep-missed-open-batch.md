# `sweep` reported that nothing was left while a top-up stayed behind

**Found by.** An independent tester (a model).

**How it showed.** The lost device had funded a lock in the batch that was still open, and could pay from it after the sweep.

**Cause.** The account is debited at once, but the lock is listed only when its batch is sealed. Credits in transit are hidden in the same way.

**Fix.** After an empty reading, a sweep waits until every partition has sealed the open batch and the next, and reads again. The account's movement count must not have changed, which
excludes a further top-up in between. It uses released methods only. The first fix waited for the open batch alone, and a tester showed that a refund is paid one batch later.

A sweep also reported that nothing was left while a merchant owed the key a reversed payment, which then reached the lost device. The remaining amount now includes `owed`.

**Cost.** The last sweep takes up to two batch intervals longer, in TypeScript even beyond its timeout, and needs every partition.

**Tests.** `WalletRespendTest.sweepFindsATopUpOfTheOpenBatch`, `sweepFindsACreditInTransit`, `sweepReportsAMerchantsDebtAsRemaining` and `sweepFindsARefundThatIsPaidInTheNextBatch`, `wallet-sweep.test.ts`.
