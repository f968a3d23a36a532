# `owner show` reported empty locks that held money

**Found by** an independent tester (a model). A recovery key asked about a frozen owner whose locks were outside partition 0, and got 0. `owner recover` exited with 0 in the same way, once its key had been replaced.

**Cause.** Only partition 0 stores recovery keys. The others hid the status from that key, and the client counted a hidden share as 0.

**Fix.** Another partition asks partition 0 for the current recovery key before it answers about a restricted owner, so access control sees the right key. The client fails with `UNAVAILABLE` if a share of
a restricted owner is still hidden, which happens until the order's batch has ended. The key that once ordered a recovery no longer reads the status after it has been replaced.

**Still open.** A second tester showed that the compliance key and the owner get a share without amounts from a partition that has not seen the order, until its batch ends. Failing there too would make a repeated `owner freeze` fail,
because that reads the status first, so it needs a query of its own. `RecallBacklogTest` has the expected failure.

**Rejected.** Sending each recovery key to all partitions: that misses the owners who are restricted already, and lags by a batch.

**Cost.** One call between partitions for each status of a restricted owner. Without partition 0, that answer takes up to 1 s longer.

**Test.** `RestrictedAccountTest.everyPartitionNamesTheCurrentRecoveryKeyOfARestrictedOwner`.
