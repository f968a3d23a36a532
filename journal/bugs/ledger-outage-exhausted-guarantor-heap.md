# An outage of the ledger exhausted a guarantor's heap, and again at every start

**Found by** an independent tester (a model), with a heap of 384 MiB and the ledger down at 40,000 inputs a second. The node exited with `OutOfMemoryError` before any forced coalescing.
With a lower `max_table_bytes` it survived the outage, but then failed in the replay at every start. Operators of one size fail together.

**Cause.** Only the sweep tested the limit, once in a batch interval, and it took half of another to act. Its coalescings were not logged, and a replay applied no limit.
The default limit, 75% of the heap, also left a small heap too little for everything else.

**Fix.** The table keeps its size as a running sum, and `TableBudget` checks it after every log entry, written or replayed. That covers votes, replication, statements, the ledger's spends and copies in one place.
Near the limit a cursor cycles through the locks. Each added byte pays for a fixed amount of its work, so there is no long pause and no timer that a burst can outrun.
The [stages](../../docs/guarantor.md#a-full-table) give up old records, then recent ones, and large amounts last. Votes get `overloaded` only above the last stage. The default limit now leaves out 64 MiB first.

A forced coalescing is logged as an ordinary page with the lock's intervals, so no format changed. A replay is a union, and an interval absorbs the records below it.

Coalescing never shrinks the covered coins, but it can permit a second vote indirectly. A closure spares a lock that has a recent record, because that may be another lock with the same key.
So a lock's newest record stays while it is recent, the logged page carries it, and a replay uses the log's time instead of the clock.

| Rejected | Why |
|---|---|
| Only log the coalescings | A log of 0.5.0 would still not fit, nor would one after the limit is lowered |
| Coalesce the whole table in one step at the limit | With gigabytes of records, the pause would cause a failover |
| Refuse votes as soon as the records fill the table | An outage of the ledger would stop payments, and a cheater could do so without one |
| Log a settlement for the coalesced coins | A settlement leaves recent records |
| Log each changed lock whole | A lock with thousands of records would be written again for each one that it loses |
| The same thresholds in a replay | The replay would choose its own records before it reads which ones the node chose, and lose both |

**Cost.** A vote updates three sums and compares two. Coalescing starts at 81% of `max_table_bytes` instead of 100%, and standby copies end there. From 88% a retry can get `conflict` within a minute of its vote.
The cursor ranks records by their whole amounts, because only the sweep knows which coins are spent. The speed at a lane's rate was not measured.

**A regression.** A second tester restarted a node after many locks had expired. The replay revived them, and their free slots then kept a table at 9% in the last stage, so 19 of 20 immediate retries got `conflict`.
The last stage now counts only live bytes.

**What remained** is in three other entries: [free slots](free-slots-displaced-records.md), [a full backup](backup-exceeded-table-limit.md) and [the catch-up after a restart](slow-catch-up-after-ledger-outage.md).
A replay still revives expired locks, and can coalesce records for them. The pool's free blocks have no budget. The [sizing section](../../docs/operator-guide.md#sizing) lists each structure.

**Tests.** `TableBudgetDifferentialTest` compares a store with the set of signed coins through restarts and moves, from one lock to more than fit, and replays a log that was written without a limit.
`TableLimitTest` fills an operator, restarts it and sees it drain. `GuarantorScenarioTest` runs the random faults with full tables, and a mutant in `MutationTest` logs a deletion instead of the intervals.
Six changes of the source each failed these tests: no limit, no limit in a replay, no logging, records dropped instead of coalesced, the newest record coalesced, and the clock's time in a replay.
`StandbyCopyTest.keepsNoCopyThatExceedsTheTableLimit` gave the members more records than their limit in one batch. It now adds the same locks over time.
