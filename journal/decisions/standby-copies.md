# A failover and a restart with 40 million locks

## Problem

An operator with four nodes, six shards and 40 million locks should vote again within 5 s of a node's death, and a restarted node should be ready within 30 s.
A failover [waited 14 s for a full copy](../bugs/failover-waits-for-a-full-copy.md), and a restart replayed a log of 2.9 GB in 45 to 66 s.

Every figure is **one run**, on 3 or 6 cores of a 32-core Zen 3 VM whose other cores were busy (load average 25 to 45). Equal runs differed by a third.

## Failover

The spare node repeats the pre-copy of a move, without end. A failover continues that copy, so the seal, the read and the install are unchanged, and there is no new
message or disk format. A copy's position is a sequence number of one source process, so the spare follows two members.

| Option | Why not |
|---|---|
| The primary sends every commit to the spare too | The cheapest, at one more apply for each vote. But the spare must then prove that it missed no commit, by a new rule on which "no second vote" would rest |
| Follow one member, and start the second source at its current sequence number | A record can reach the second member before that moment and the first one after it. A repeated write does not raise its sequence number |
| Follow one member only | One failure in three needs the full copy |
| A copy of every shard | Below a million locks the full copy takes under 1.4 s, and the standby copy costs CPU all the time |
| Forward closed locks to the spare, and let it expire locks | New rules for forgetting. Starting again at a quarter of surplus needs none. At 78,000 votes a second that is calculated to happen every 40 minutes, for about a minute |

`FailoverBenchmark DIRECTORY LOCKS 78000 SECONDS` runs four nodes in one process, under 78,000 records a second on random locks. It has no ledger, so nothing coalesces, and the failure's detection (up to 2.5 s) is not included.

| | 40 million locks | 9 million |
|---|---|---|
| Seal to activation, four shards at once | 0.6, 1.7, 1.7 and 1.7 s | 0.2 to 0.7 s |
| Until every spare has read one source; both | 90 s; about 110 s | under 20 s; about 30 s |
| Bytes that the four spares copy afterwards | 28 MiB/s | 16 MiB/s |
| CPU of the copies, sources and spares together, from a profile | not measured | 0.42 cores, or 5.4 µs for each vote |
| A write's latency during the copies, p99 and maximum of 10 s | 23 to 72 ms; 73 to 397 ms, in a heap that grew | 11 to 16 ms; 22 to 36 ms, in a heap of full size |

The 14 s before were measured without load and with four shards. Settlement changes each lock a second time, so a real spare copies up to twice as many locks, but smaller ones.

On real processes, one operator went through 13 node faults and 7 shard changes with `standby_min_lock_count` 100. The checker found no violation among 40,136 conflict probes. The failovers after one node's fault copied 0 to 2,548 of about 20,000 locks.

Two things got weaker or worse. The totals that verify a copy hide an omission behind the spare's surplus locks; the check of each page remains. And a reconfiguration voids the copy, even a split that keeps the members.
The position could be carried over to the next epoch, which was not built.

The totals are now compared with a floor of 0. With the source's floor, one expired lock in each segment made both nodes scan every slot of the shard on their event loops.

## Restart

The log is that of `CapacityBenchmark DIRECTORY 40000000 58000 5`: 40 million locks in pages, 17 million spends and their settlements.
In the runs of 66, 50 and 44 s its pages had 4 MiB and no order. The benchmark now writes them as a checkpoint does.

| | Cores | Time | CPU |
|---|---|---|---|
| Before, in a new JVM, two runs | 6; 3 | 66 s; 46 s | 73 s; 52 s |
| Six stripes of the table replayed in parallel, three runs | 3 | 50, 44 and 39 s | 79 to 104 s |
| The same in the benchmark's warm JVM and heap | 6 | 18 s | |
| Skip the shards that have failed over (`FailoverBenchmark`, warm JVM) | 6 | **7 s** | |

The wrong guess was that three cores would give a factor of three. A record costs 1.4 µs, nearly all of it cache and TLB misses, and with three threads the total CPU rose by half or more. False sharing between
the stripes' small objects is the suspect, and was not confirmed. Decoded batches also survived collections, which then took 8 to 11 s in all. The parallel replay was dropped before it was merged.

What it would have sped up is useless work: by the end of the replay the node's shards are on other nodes, and it deleted all that it had loaded. So a long log is now replayed in steps, while the node learns the map. The rule
for skipping a range is the one for deleting it. The install records that it needs come last in the log, so the replay starts again if they contradict the map.

**Still slow:** when all nodes restart, or an operator has no spare node, no shard fails over. The replay then takes 1 to 2 s for each million locks of the node's shards, and a full copy from a second disk follows.

## Memory and pauses

A node with all 40 million locks had a peak resident size of 3.9 to 4.0 GiB after a replay, before and after the slots moved to the pool, with a heap limit of 4.8 GiB. With four nodes the standby copies are exactly what a node takes over when another fails, so they need no further memory.

A table that grows pauses its node. One table grew from 10 to 13 million locks at 60,000 records a second for 90 s, with the default options, all variants side by side:

| | Steps of 10 ms that took over 20 ms | Longest |
|---|---|---|
| Slots in arrays of their own (before) | 36 | 67 ms |
| Slots in the block pool | 45 | 64 ms |
| The same with fewer and smaller mixed collections | 50 | 66 ms |
| The same with `-Xms3g` | 5 | 40 ms |

The wrong guess was that copying new slots made the pauses long. The time is in "Object Copy", but only in collections that expand the heap, at about 5 ms for each MiB that this VM touches for the first time. Moving the slots into the pool
therefore gained nothing here. It stays because a deleted shard's slots are now reused without a collection, which was not measured.

**The target of a few milliseconds is missed while the heap grows.** Only a heap of full size from the start helps. That is in the sizing table and is no default, because several nodes on one small machine would no longer fit.

## Smaller pages

At the full scale, a node's event loop went from 30 to 50% busy while it copied and checkpointed, and its commits of over 10 ms from 12 to 34%. A page of 256 KiB blocks the loop for several milliseconds, so pages of 64 KiB were tried
with `FailoverBenchmark DIRECTORY 12000000 78000 70`, once each on 6 cores. A write's p99 fell from 10 to 14 ms to mostly 8, but its median rose by 0.4 ms, and a failover's pause from 0.4 s to 0.4 to 0.7. That is too little beside a quorum of 45 ms, so the pages stay. They are now [read and added in slices](background-work.md).
