# What a commit costs, and how requests share one

## Problem

Guarantors took 45% of all CPU at 30,000 transfers a second, and gateways were about to send every 10 ms instead of every 30. A profile of the 28 nodes gave:

| Share | Work |
|---|---|
| 30% | Signatures |
| 26% | Fixed costs of commits: the disk threads, sockets, TLS and wake-ups |
| 22% | The lock table: 8% on backups, 10% on primaries, 4% for sweeps and settlements |
| 10% | The compiler, overstated by the profiler's attachment |
| 2.5% | Ratis, in seven kinds of thread, none above 0.8% |

The fixed costs grow with the number of commits. The primary spaced its batches by 4 ms, which allows 250 a second. A tap waits for the slowest of five operators, so it paid nearly the whole 4 ms.

## Requests that arrive together

Gateways now start their batches at multiples of the interval on the wall clock. That costs a payment nothing on average, and gives a guarantor all requests at once. With spacing, the first of them still started alone and the others waited 4 ms for a second commit.

`ShardBenchmark DIRECTORY 1000 1 15000 50 IN_PHASE` has three gateways that each send 50 spends every 10 ms, and three members in one process on 3 cores. Each pair ran side by side, once, on a busy 32-core Zen 3 VM. Cells
give the range of three intervals of 10 s.

| Rule | Gateways | CPU for a vote, 3 members | p50 |
|---|---|---|---|
| Spacing of 4 ms | in turn | 49 to 62 µs | 5.2 to 5.8 ms |
| Wait for every active connection | in turn | 53 to 59 µs | 7.2 to 8.5 ms |
| Spacing of 4 ms | together | 49 to 55 µs | 7.6 to 8.0 ms |
| Wait for every active connection | together | 47 to 51 µs | 6.9 to 7.3 ms |
| Spacing of 4 ms, on a later commit | in turn | 55 to 64 µs | 5.4 to 5.8 ms |
| **Wait for those that came together last time** | in turn | 47 to 49 µs | 5.6 to 5.9 ms |
| Spacing of 4 ms, on a later commit | together | 50 to 52 µs | 7.8 to 8.1 ms |
| **Wait for those that came together last time** | together | 42 to 43 µs | 7.2 to 7.7 ms |

Waiting for every active connection was merged first. It cost 2.4 ms and saved nothing when the requests came in turn, as they do from different sites. The rule now waits only for the connections that arrived together with this one last time.

The estimate was a third less CPU from sending together, from 1.5 ms for a commit in the whole system. The rule alone saves about 16% in both cases, and with gateways in phase about a quarter, for 2 ms of validating a larger batch.
The first pair suggests less, and each rule always had the same half of the cores. The benchmark's members share one process and three busy cores, so their
wake-ups are probably cheaper; the gain in the whole system was not measured by itself.

## The lock table

Adding 250 records to a table whose cache lines were evicted in between, three runs each, in ns for a record:

| | 300,000 locks | 5 million |
|---|---|---|
| Before | 400, 611, 804 | 866, 1,134, 1,172 |
| Prefetch without a branch on the loaded value, and with the settlement schedule | 452, 499, 519 | 708, 773, 1,262 |
| Also prefetch the cache line after the value (not kept) | 491, 495, 710 | 691, 757, 763 |

The medians fell by a fifth and a third, but the ranges overlap. Varints are now decoded from one word; they were a tenth of a replay's profile, and the gain was not measured by itself.

## Checkpoints

All operators log the same votes, so their checkpoints began together. Each node now raises its threshold by a random share of up to a third. The old log was deleted in one task of the queue that also runs the commits: a hundred
files and directory syncs with 40 million locks. It is now deleted in parts of 32 MiB. Both come from reading the code, and neither was timed.

## Not built

| Idea | Why not |
|---|---|
| One replication message for all shards of a node | With six shards on four nodes, two nodes have two primaries, with different backups. Their four messages would become three. The local fsync is already shared |
| Backups that only log, and apply later | They would save at most 8%, since the records must be applied before a checkpoint, a copy or a failover. Each of those would need a rule that no record is pending |
| Replicate during validation | An unsigned spend would block its coins on the backups, or need records that can be withdrawn |
| Start the backup's fsync before it applies the records | About 0.4 ms by the profile. The log starts a commit only after the current task |
| A shorter failure timeout than 1.5 s | Hosts withhold half of a machine for tens of seconds, and each wrong suspicion deletes and copies a node's whole table. A paused backup therefore still stops its shard for up to 1.75 s and the failover, while other operators vote |
| Refuse at once while a commit is late | Gateways already hedge. If all operators were late, it would turn slow votes into refusals |
| Quieter Ratis timers | Its heartbeats and empty entries are what brings a rolled-back voter up to date |

What stands in the way is the signature check, and the three fsyncs and four messages of each commit, which the fault model requires.
