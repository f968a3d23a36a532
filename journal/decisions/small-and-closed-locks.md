# Small locks and closed locks

## Problem

A guarantor kept the 16 newest records of every lock until its fallback time: 1,120 B for a used lock, and 915 B for a spent one.
Forty million wallets needed 34 GB a node, and spent locks filled 8 GiB in two hours. The targets were 100 B for a settled lock and
2 B for a closed one.

All figures come from 28 cores of a VM that other jobs kept at a load average of 35 to 230, one run each. Sizes are exact. Times are
pessimistic.

## A settled lock is one slot

A record is now coalesced as soon as it is a minute old and the ledger shows its coins as spent. A retry of a settled spend is
answered from the ledger, so the 16 newest records had no remaining use. They still matter in a ledger outage, where they are
exempt from `max_unsettled_records`.

A slot already held the lock's highest offset and covered amount. For one interval those are the whole state, so such a lock has no
value: 64 B of slot and 8 to 16 B of index. The smallest block went from 64 to 16 B, for locks with a gap.

Asking about every spend is new work for the ledger. If each member asked, 18-of-30 would cost it 54 lookups a transfer. The primary
asks instead and sends the answer to its backups, which ask only about what is left four rounds later. Answers are logged, because
a replay would otherwise hold every record of the log at once. A list of due times replaces the scan of all slots.

`CapacityBenchmark DIRECTORY 40000000 36000 30` runs one node's store, with the 4,915 MiB heap of an 8 GiB machine. It holds all 40
million locks, as each survivor of four nodes does. Time is virtual, and the benchmark plays the ledger.

| Minute | Live locks | Closed locks | Live heap | For each live lock |
|---|---|---|---|---|
| 0 | 40.0 M | 0 | 3,017 MiB | 79 B |
| 5 | 39.6 M | 0.5 M | 3,238 MiB | 86 B |
| 15 | 38.8 M | 1.8 M | 3,242 MiB | 88 B |
| 30 | 38.3 M | 3.7 M | 3,249 MiB | 89 B |

The live count falls because a wallet's next lock appears only with its first payment.

| | Time |
|---|---|
| Restart with the longest log, when a checkpoint started at twice the table's memory (7.6 GB) | 285 s |
| Restart just before a checkpoint, now that it starts at twice the size of the pages (3.1 GB) | 97 s |
| `FailoverBenchmark DIRECTORY 40000000`, four nodes in one process: from seal to activation, three shards of 10 million at once | 14 s |
| The same: a planned move of one shard; its pause | 33 s; 10 ms |

Copying a one-interval lock without decoding it changed the failover from 15.1 to 14.4 s, which is within the noise. No votes ran
during that benchmark, so the effect on shoppers at this size is unmeasured.

The controller splits for size only down to one node's share. Smaller shards would not shorten a failover, since the failed node's
locks must be copied anyway, and each further shard divides the gateways' batches.

## Closed locks: a bitmap or a disk

`ClosedLockBenchmark 1000000000 2` fills the real set with a billion locks, of a network with two committees. The disk store was not
built. [A prototype](../scripts/ClosedLocksOnDisk.java) times its best case: a full-size Bloom filter, and one uncached read of a 2 GB file
for each false positive.

| A billion closed locks | Bitmap | Disk |
|---|---|---|
| Heap for each | 0.29 B | 1.25 B |
| Disk, and what a failover copies | 267 MiB | 12 GB (extrapolated from 12 B a key) |
| Checks for a request of 16 first payments, p50 and p99 | 6 and 48 µs | 3 and 174 µs, before two thread switches |

Neither would be noticed in a payment's p99. The copy decides: with the disk store, a failover would grow with history. The bitmap's
worst case is a node that holds few of the network's locks. At one in sixteen it measured 2.09 B, slightly above the target.

No new numbering was needed. A Merkle proof already states the batch height and the leaf's position, and those are dense. The ledger
names the numbers of a closed lock, because a guarantor may know a lock only from an old log or from the spend feed. It returns a list,
so that another kind of proof can have its own number.

| Not built | Why |
|---|---|
| Hold every live lock, and refuse unknown locks below a height | No memory for closed locks, but deletion no longer commutes with union: an old disk would reopen a lock |
| A filter of lock IDs alone | At 2 B, at least one honest lock in 65,000 is refused for good |
| A feed of closed locks from the ledger | A second cursor and history to keep. The audit also covers old disks and copies |

## Two traps

A vote used to need no proof if the table held the lock. With closed locks that is a double signature: a union with an old disk brings
back some records, the request omits the proof, and nothing names the number. The slot now keeps the number from a proof that this
process verified. A new primary asks for proofs again, and in return no proof is hashed twice.

An operator that missed a lock's last spend has no reason to ask about it again. So each node also audits its whole table, at 250
locks a second, and at full speed while an eighth of them turn out to be closed.

In the guarantor simulation 2,000 seeds pass, and four mutants are each found within 30 seeds. Two of the first 900 seeds failed the
liveness check. The simulated ledger called every coin spent, and the 16 newest records had hidden that lie from an honest retry. It now
stops lying about new coins before that check.

## CPU for a vote

`ShardBenchmark DIRECTORY 1000 1 9000 16`, both versions side by side: 88 to 96 µs a vote before, 84 to 98 µs after. Removing streams, a
second table lookup and repeated proof checks gained nothing that this machine could show. A log entry turned out to be encoded only once
already. By thread, validation is over half of the loops' and workers' time, the primary's loop a quarter, and the two backups' loops a fifth.
The benchmark has no ledger, so it omits the new work of settling.

## A short soak

`soak.json` at 3,000/s for 400 s closed 192,657 locks. The live heap's growth was 1.07 for guarantors, 1.03 for gateways, 1.08 for the
ledger and 1.45 for watchtowers, whose index had not reached its bound. At the bound it would have swung by a third, because it dropped
whole generations; it now releases single bundles. The overloaded machine accepted only half of the taps in time, and 1,282 of 241,220 failed
taps got their money back late. The five that the report lists had reached the ledger late.
