# A guarantor's event loop waits for memory

## Problem

On the fleet, a node's event loop was [57 to 82% busy](../measurements/where-the-time-goes.md#run-7-the-peak-and-a-lost-site) at 20,000 votes a second as primary. A lost site makes that 30,000, and three nodes carry 40,000 each.

## Method

`OperatorBenchmark` ran on four cores of a 32-core Ice Lake VM whose other cores were busy. With real signatures, those cores were saturated at 30,000 votes a second. So for these runs alone, a patch made signatures valid without a check.
That leaves the loop's work as it is. The load was 40 million wallets with a skew of 0.8, from three gateways. Nodes and load shared the cores, so the latencies are useless, and the CPU times include one another's cache misses.

Three fifths of the loop were the lock table, most of it single loads. A vote visits its lock about eleven times in an operator: twice on the primary, once on each backup, for the receipt, for three coalescings, and at both ends of two standby copies.

| Random reads in an array of | Independent | Dependent |
|---|---|---|
| 8 MB | 13 ns | 108 ns |
| 2 GB, in huge pages | 43 ns | 224 ns |

**The limit** for adding a record is about eight memory pages at 43 ns and 150 ns of instructions, or 500 ns. It took 1,400. The prefetcher's loops were too long for their misses to overlap, and it missed the new slot, the schedule and the map of spent prefixes.

## Changes

A model of one node's table ran old and new side by side, with 6 to 10 million locks and batches of 40. Cells are ranges of three intervals, in ns for a lock.

| | Before | After | Change |
|---|---|---|---|
| Add a record | 1,270 to 1,450 | 940 to 1,120 | Addresses are computed in one loop and loaded in another. Batches have 64 locks, not 256. The schedule's two bit sets became flags in the slot |
| Apply a receipt | 930 to 1,180 | 440 to 530 | An array by slot instead of a hash map, and no prefetch of the value |
| Sweep | 1,040 to 1,230 | 840 to 1,400 | No clear gain |
| Read and add a lock of a standby copy | 1,010 to 1,670 | 1,280 to 1,450 | No clear gain |

The validation worker now builds the vote tree, which takes 1.2 points off the loop at 15,000 votes a second and nothing off the process. The loop signs that tree only if its leaves are exactly the recorded spends.
Two more changes had no measurable gain together: varints are written as one word, and a copied interval that absorbs the stored lock replaces it without decoding.

Means over all nodes from 80 to 150 s, in percent of a core. The process has no signature checks, which add about 18 µs for each vote as primary.

| Nodes | Votes/s as primary | Locks | Loop before | After | Process before | After |
|---|---|---|---|---|---|---|
| 4 | 14,600 | 12 million | 48.7 | 42.3, 42.7 | 63.3 | 58.8, 59.1 |
| 3 | 37,700 before, 36,900 after | 10 million | 65.7 | 58.1 | 81.2 | 77.5 |

With the copy positions that outlast epochs, the four nodes had 43.3 and 59.7. Each figure is one run, and none had a checkpoint. So three nodes can carry the load of a lost site on hosts at full speed, **but not at half speed**.

## What failed, or was not built

| Idea | Result |
|---|---|
| The headers of the pool's chunks share one cache set, so skip the bounds checks | No gain with `Unsafe`. A wrong guess |
| Stacks of freed blocks, which can be prefetched unlike a linked list | The allocator's misses moved to the prefetch, and the total stayed |
| Sign on the worker too, before the commit | It would take 1 point off the loop. A signature of conflicting spends would then exist, if only in memory |
| Advance the second source of a standby copy without reading it | It would save 4 points. But a lock that the first source keeps deferring would be in neither position, and so lost in a failover |
| Backups that apply their records in the background | A saturated loop must still do that work |
| Decode requests on another thread | 7 points of 58, but more for the process, as [measured before](background-work.md#not-built). On a starved host with three cores the process is the limit too |

## What stands in the way

With three nodes, of 61 points in the profile: the backups' records 13, the primary's lookups and records 12, coalescing and receipts 14, decoding with its three hashes 8, sockets and TLS 6, signing 2. No method has more than 4.
A second event loop for half of the shards would halve each, but the table, the log and the budget would all have to be divided.

## The limits of 0.6.0 at this load

Restrictions, the table's budget and the spend feed's checks were each below 0.3 points, the resolution of the profile. By the code, none can refuse this load. The organization of a gateway has no time share. Its memory share holds about ten times the spends that the validation queue admits.
A table of 20 million locks and 120,000 votes a second takes 2.3 GB, which is under half of the limit on a machine with 12 GB.

## Tests

`SlotArrayTest` compares the flags with a model, and `RecordTableDifferentialTest` and `SpentPrefixTest` cover the schedule and the prefixes. Four mutants each failed a test: an interval that absorbs a lock above it or below it (`PageUnionTest`),
and a tree signed without comparing its leaves or a refusal at the wrong index (`VotingTest`).
