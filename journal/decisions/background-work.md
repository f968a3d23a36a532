# A guarantor's background work yields to votes

## Problem

At 120,000 transfers a second, a guarantor's event loop [went from 40 to over 60% busy](../measurements/where-the-time-goes.md#run-5-ten-minutes-at-the-peak) as its table grew, and a commit from 15 to 30 ms.
Nine operators on quiet hosts repeated that (4db18472): from 3 to 10 million locks the loop went from 36 to 59%, the log from 5 to over 20 MB/s, an fsync from 0.9 to 1.9 ms and a commit from 6 to 13 ms.

| Share of the loop there | Work | Cause |
|---|---|---|
| 26% | Standby copies, both ends | A pass sent **all** records of each changed lock. With the wallets' skew of 0.8, about two thirds of the bytes are calculated to be records that the spare already had. The spare decoded both values, merged and encoded them, and decoded both again for its check |
| 13% | The sweep and the backups' settlements | One step was a whole segment of the table, 2 ms or more |
| 5% | Checkpoints | A node logged as much during a checkpoint as the threshold of 1.5 tables allowed, so the next one followed at once |

## Changes

| Change | Its own gain |
|---|---|
| Pages, sweeps, settlements and receipts run in slices of about 200 µs, each after a poll of the sockets and only if no task waits. The slices get about a sixth of a saturated loop | See below. It saves no CPU |
| Their log entries wait up to 20 ms for the next commit of votes. The log has one fsync in flight, so one of their own would delay that commit | Not measured by itself |
| The spare keeps the bytes of a lock that contains its stored one. The next copy usually extends those bytes, and then needs no decoding | Not measured by itself. Decoding and merging were about half of the spare's share |
| A pass over a serving member omits a changed lock of 256 bytes or more, and gives it a new sequence number. The next pass sends it unless it has changed again, and a sealed pass always does | The calculation was 4 MB/s of copies instead of 9. The measurement is about 6.3 instead of 7 to 8 |
| A checkpoint starts at three tables, or at one table and 1.5 GiB if that is less | The median node logs 12 to 15 MB/s instead of 18 to 21, nearly all through this change. The log takes up to 2 GB more, and a restart of all nodes replays that too |
| A replay that skips every shard decodes no spend and no page | In `FailoverBenchmark`, 2.7 s instead of 4.0. In the fleet, with the longer log, a node was ready 19 to 20 s after a power loss, against 15 and 21 before |

An omitted lock needs no new rule for the completeness of a copy: it is a change after the pass began, like any other. So no message or stored format changed.
The first design omitted every large lock until the seal. A ledger outage makes most locks large, and the failover would then have copied them all.

## Measurements

**One run each**, on separate machines with about 1% of the CPU withheld. "Before" had 9 operators, and "after" the whole fleet with its faults. Cells are medians of the nodes, at 22,000 to 25,000 votes a second as primary.

| | Locks, millions | A commit, mean in ms | Commits over 25 ms | Log, MB/s | Event loop |
|---|---|---|---|---|---|
| Before | 3 | 6.8 | 0.4% | 5 | 39% |
| Before | 10 | 12.1 | 5.4% | 21 | 55% |
| After | 3 | 6.8 | 0.4% | 5 | 37% |
| After | 10 | **8.0** | **0.8%** | 13 | 56% |
| After | 15 | **7.6** | **0.8%** | 14 | 61% |

So the growth of the table now adds 1 to 2 ms to a commit instead of 5. **The loop is as busy as before.** The wrong guess was that merging and resent records were most of its background work. The profile afterward shows mostly the cache misses of each changed lock. Slices also cost a poll each.

`FailoverBenchmark DIRECTORY 40000000 78000 130`, once each on 12 cores of a busy machine, with the logs in memory. Its locks are equally busy and never settle.

| | A write's p50, ms | p99, ms | Failover pauses, s | Move |
|---|---|---|---|---|
| Before | 1.4 to 2.1 | 4.2 to 7.8 | 0.5 to 0.6 | 31 s |
| After | 2.1 to 2.4 | 3.7 to 7.2 | 0.6 to 0.9 | Cut off by the run's time limit; a run with 9 million locks finished it |

`OperatorBenchmark` runs one operator as four processes, with real votes and settlements. It gave the profiles, but no usable latencies: the host withheld a third of the CPU, and a commit took 3 to 30 ms within one run. Its first load had only new locks, and so hid the resent records.

## Not built

| Option | Why not |
|---|---|
| Follow only the primary, and advance the position in a backup without reading it | It would halve the copies. But it needs every repeated write to raise its sequence number, a new rule on which "no second vote" would rest. A backup's own coalescing would also fail the totals, and force a full copy |
| A longer interval between passes | It saves only the resent records, which the deferral saves too, and lengthens the failover |
| Eight times as many segments, instead of a cursor in the sweep | Every status request would visit them all |
| A thread for the gateways' connections | On two of four nodes side by side, the loop fell by 3 to 7 points, the process rose by 6 to 12, and the latency was equal |
| A larger young generation | On the real machines a collection took 3 ms in each 0.7 s |

**The target of a loop below 35% at this load is missed**, and votes alone take about that. The largest part of both kinds of work is cache and TLB misses in the table, which are already prefetched in batches.

## Tests

`BackgroundWorkDifferentialTest`, `PageUnionTest` and `RecordTableDifferentialTest` compare the new paths with plain models. Six mutants of the source each fail at least one of them. An omission without a new sequence number also fails the simulation of an operator.
Two mutants of the replacement of a stored lock survived the existing tests, which is why `PageUnionTest` exists.

A model that had not written the change tested real processes with power loss, pauses, old disks, moves and splits. It found no second vote among 51,818, nor among 42,593 with two nodes of 0.4.0. One pause of the votes after a kill took 6.3 s, on a machine
with a load average of 100 and during splits; the others took at most 2.1 s.
