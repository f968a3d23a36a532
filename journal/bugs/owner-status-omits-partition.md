# `owner show` reported empty locks that held money

**Found by** an independent tester (a model). A recovery key asked about a frozen owner whose locks were outside partition 0, and got 0. `owner recover` exited with 0 in the same way, once its key had been replaced.

**Cause.** Only partition 0 stores recovery keys. The others hid the status from that key, and the client counted a hidden share as 0.

**Fix.** Another partition asks partition 0 for the current recovery key before it answers about a restricted owner, so access control sees the right key. The client fails with `UNAVAILABLE` if a share of
a restricted owner is still hidden, which happens until the order's batch has ended. The key that once ordered a recovery no longer reads the status after it has been replaced.

**A second case.** Another tester (a model) showed that the compliance key and the owner got a share without amounts from a partition that had not seen the order, until its batch ended.
If a share's restriction differs from that of partition 0, both SDKs now use a query for which the partition asks partition 0 and counts its locks under that restriction. From rules version 6 this also replaces the `UNAVAILABLE`.
Failing would have broken a repeated `owner freeze`, which reads the status first. Asking partition 0 in the old query would have added a call to every wallet's refresh.

**Rejected.** Sending each recovery key to all partitions: that misses the owners who are restricted already, and lags by a batch.

**Cost.** One call between partitions for each status of a restricted owner. Without partition 0, that answer takes up to 1 s longer.

**Test.** `RestrictedAccountTest.everyPartitionNamesTheCurrentRecoveryKeyOfARestrictedOwner`, `RecallBacklogTest.statusInTheBatchOfTheOrderCountsTheLocksOfEveryPartition`, `wallet-outages.test.ts`.
