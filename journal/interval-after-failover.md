# A failover can cost an operator its statement about a failed tap

**Found by** `simulator/run network` with the seeds 7340645 and 7341812 on 0.3.0: a failed tap's coins stayed locked at 5-of-7.

**Cause.** A primary logged the spend and failed before it voted. Its successor recorded `RELEASED` for the same coins. The union of both replicas is an
interval, which no statement lists. Two colluders withheld their statements, so at most four remained and the coins waited for the fallback time.
The [guarantees](../docs/guarantees.md#money-that-waits) allow that: more than n-k operators held an interval or withheld. The monitor did not know this case.

**Not fixed.** The operator cannot tell which of the two it signed. These options were considered, and none was built:

| Option | Result |
|---|---|
| Keep `RELEASED` | It may deny a vote that was sent, which convicts an honest operator |
| Keep the spend | Its completion gets a vote that an earlier statement may deny |
| Keep a record that names the spend in statements and never votes | Safe, but it is a new state in the replicated format, which older nodes of the shard cannot hold during an upgrade |

**Tests.** `LockStateTest.unionOfASpendAndAReleaseStillDeniesOtherSpends` is expected to fail. `RecordMonitor` now counts, for each coin, the operators that cannot
deny its spends. It accepts an interval only in a run with faults, and only if two of the operator's nodes were asked for different records there. The first version asked only for the same lock, which a tester showed to be weaker than its predecessor.

**A second source.** The stricter monitor failed 5 of 700 seeds, all with 2k-n below 3. There the spend feed merges a settled spend with a record that it partly overlaps, and
the record's other coins join the interval. The guarantees allow that too, and the monitor accepts exactly that case. Marking the record, as a release does, would keep its statement, but
its completion would then get a vote for settled coins. `ReleasedRecordsTest` is expected to fail.
