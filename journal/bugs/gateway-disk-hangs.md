# Nobody submitted the payments of a gateway whose disk hung

**Found by** an independent tester (a model). A gateway with a backlog of over 32 MiB lost its `fsync`, and kept accepting, because both peers stored its certificates. They were never
submitted, and the owner reclaimed the coins.

**Cause.** Such a gateway reads each certificate back from its log, which waits for the `fsync`. No call to the ledger failed, so its heartbeats reported no stall, and its peers only held their copies.

**Fix.** An outbox whose writes or reads make no progress for 2 s reports a stall, so its peers take its entries over. The same holds for reversals.

**Cost.** After such a delay, some certificates are submitted twice, which has no effect.

**Test.** `OutboxSpillTest.peersProcessTheRecordsOfAMemberWhoseDiskHangs`.
