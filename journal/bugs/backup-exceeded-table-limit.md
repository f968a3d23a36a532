# A backup's table exceeded its limit

**Found by** a model that reviewed the table's budget. A node that is a backup of more shards than their primaries hold grew beyond `max_table_bytes`, and could exhaust its heap.

**Cause.** Only a primary refuses votes, and it looked only at its own table. A backup must store every record.

**Fix.** From 97% of its limit a backup reports its level to its primaries, before it acknowledges the write and then twice a second. For 2 s a primary refuses what the fuller of the two tables would.
A backup that refused the write instead would stop repeated votes and reversal marks too, and be replaced by a node that is just as full.

**Cost.** One new method, which a primary of 0.5.0 ignores. One full backup now stops new locks in all of its shards. The commits in flight can still exceed the limit.

**Still open.** Locks that arrive in a failover, by statements or from the ledger's spends are never refused. `TableLimitTest.newMemberOfTwoShardsStaysWithinTheLimit` shows the first case, and is marked as expected to fail.

**Test.** `TableLimitTest.backupOfTwoShardsStaysWithinTheLimit` was an expected failure. It now also checks that the refusals last, and that they end when the backup has room. The case was not repeated on separate processes.
