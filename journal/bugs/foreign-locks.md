# A lock of another committee kept an operator from closing locks

**Found by** an independent tester (a model): after 20 spends in a committee without operator 0, that operator closed none of 100 spent locks.

**Cause.** An operator votes for committees that it does not know. On a private network the ledger refuses a whole `get_spent_ranges` call that names one such lock.

**Fix.** `LockSettler` asks about each committee separately.

**Cost.** One more call for each further committee in a batch.

**Test.** `OwnerIsolationTest.closesLocksBesideThoseOfACommitteeThatTheLedgerHidesFromIt`.
