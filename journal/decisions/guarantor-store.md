# The guarantor's store: an in-memory table over a log

## Problem

Each vote is one conflict check and one record on the primary, and one record on each of two backups. At 120,000
transfers/s with three operators asked, that is 1.08 million records a second on one machine, within 267 µs and about 2 kB
of disk writes per transfer for all roles. A store that costs 10 µs a record would take a third of the CPU budget.

Roofline of one vote, three members: one batched signature check (11 µs), about six SHA-256 blocks (1 µs), three table
updates of about four dependent cache misses each (1.2 µs if they overlap, 4 µs if not), 3 × 64 bytes of log, and a share of
three fsyncs (120 µs each), six messages and one signature. With 128 spends in a commit that is about 20 µs.

All figures below come from a 32-core AMD EPYC VM that other builds kept at a load average of 35 to 115. An Ed25519
signature took about twice its quiet time. Compare figures within a row, and treat differences under 10% as noise.

## Options

`StoreBenchmark DIRECTORY LOCKS RECORDS` fills one store, then checks and records a million random spends in fsynced
batches of 256, then restarts it. Both stores hold the same encoded lock states. RocksDB 11.8.1 had a Bloom filter, a
512 MiB block cache, no compression, `multiGet` and one `WriteBatch` a batch. It is in commit 890304c; 02737c1 removes it.
One run of each.

| | Table, 2 M locks × 3 records | RocksDB | Table, 40 M locks × 1 record | RocksDB |
|---|---|---|---|---|
| CPU for a record | 4.2 µs | 21.6 µs | 5.1 µs | 34.7 µs |
| Bytes written for a record | 64 | 550 | 64 | 479 |
| Batch latency, p50 / p99 | 1.6 / 5.8 ms | 5.2 / 11.0 ms | 1.6 / 5.8 ms | 8.3 / 21.3 ms |
| Memory | 598 MiB live heap | 1,341 MiB resident | 4,682 MiB live heap, 8,293 resident | 1,448 MiB resident, and 3 GiB of files in the page cache |
| Restart | 11.5 s | 0.6 s | 101 s | 0.06 s |

The table's 64 bytes exclude checkpoints, which these runs were too short to start; by construction they add up to half.

The table wins. Nine records at RocksDB's cost are 195 to 310 µs and over 4 kB, which is more than the whole budget.
RocksDB wins restart time and memory by a wide margin. That matters less than it seems: a restarted process is a member of
nothing, its shards have failed over meanwhile, and with 60 operators of 4 nodes one node holds 2.5 million locks, not 40.
It does lengthen an operator's recovery from a power loss on all nodes. Replay costs 1.4 to 2.5 µs a record and is bound by
cache and TLB misses. In the worst case, 2.5 million locks with 16 records each and a log just short of a checkpoint, that
extrapolates to one or two minutes. Replaying in parallel by segment would shorten it and was not tried.

## Design choices

These are the first round's. The last section has what changed since.

- **No snapshot files.** States merge by union, so a checkpoint appends the table to the log in pages between votes and
  deletes the older log. There is no consistent cut, no copy-on-write and no second format. Copies between nodes use the
  same pages.
- **4,096 segments for each committee**, by partition key. A rehash or arena compaction touches one segment, a range scan
  touches only its range, and totals for verifying a copy are kept for each segment.
- **128 bits of the lock ID.** Two locks with equal keys share records, which only refuses more. Spend IDs stay whole: a
  truncated one would let an owner search for two conflicting spends that look like a retry.
- **A cap of 4,096 exact records.** The first plan kept all spends of the last 60 s. For a wallet with a tenth of the peak that
  is 720,000 records, or 27 MB in one lock, which fits in no message and no seal pause. The cap only forgets earlier, so it
  is safe; at that rate it still covers 250 ms. It also stranded failed taps; failed-taps.md describes its replacement.

## Each change's own gain

| Change | Before | After |
|---|---|---|
| Prefetch a batch's locks one link at a time (2 M locks, two runs each) | 5.8 and 5.7 µs a record; restart 11.4 and 14.7 s | 4.7 and 4.9 µs; 10.2 and 9.8 s |
| Size classes for a growing state (one run) | 4.7 µs; 257 bytes a lock | 4.2 µs; 313 bytes a lock |
| At least 4 ms between batches (`ShardBenchmark`, 420 requests/s of 48 spends, side by side) | 54.8 to 58.1 µs a vote, p50 14 ms | 50.5 to 60.0 µs, p50 18 ms |
| Transparent huge pages, without pre-touching (two runs) | 4.7 and 4.9 µs; worst batch 113 ms | 6.6 and 6.2 µs; worst batch 317 ms. Not adopted. |

The gain from spacing batches is within the noise in total. Kernel time in the three disk threads fell by 29%, and it should
grow with the number of gateways that send to one primary, so it stays, as `batch_interval_micros`.

## Result

`ShardBenchmark DIRECTORY 100000 1 20000 128` runs three members in one process on loopback TLS with real fsyncs. Three
10 s intervals cost 47.8, 44.9 and 42.6 µs a vote, or 20,900 to 23,500 durable votes per core-second, with p50 5 ms. The figure
is the process's CPU time less the load generator's two threads, so it includes the generator's garbage collection. By
thread it is about 17 µs of validation, 11 µs on the primary's event loop, 4 µs on each backup's, 5 µs in the disk threads and
4 µs of garbage collection. It was not measured on a quiet machine.

## Second round: the profile of the whole system

At 54,000 transfers/s the table cost about 25 µs of a transfer's 384, or 2.8 µs for each of the nine records. Every record
decoded and encoded its lock's whole state, on the primary after a first decoding for the conflict check.

`StoreBenchmark DIRECTORY 1000000 3`, all variants side by side with a pre-touched heap, one run each. A record includes the
generator and its share of an fsync; the restart replays 4 million records and so shows the table alone.

| Change | CPU for a record | Restart | Heap for a lock |
|---|---|---|---|
| Before | 3.6 µs | 5.2 s | 345 B |
| Append to the encoded value; check conflicts against the slot's next offset | 2.9 µs | 3.7 s | 390 B |
| 1,024 segments for each committee instead of 4,096 | 2.8 µs | 2.5 s | 369 B |

With 12 records a lock the same steps gave 4.0, 3.0 and 2.7 µs. In the whole system, at 90,000/s, the table then cost about
12 µs a transfer, half of it cache misses in the prefetch. That figure also gains from huge pages and larger batches.

The first two comparisons showed no gain at all. They ran with a growing heap, and on this VM the first touch of a page costs far more
than anything that was being measured: 9.7 µs a record for both variants.

### Garbage in the old generation

Each segment's slots and arena grew by copying, three to five times their final size in all. That was assumed to be harmless,
because one copy takes under a millisecond. But the discarded arrays had been promoted. At 105,000/s, mixed collections took 40 to
90 ms, the heap filled, and one expansion inside a pause took 762 ms. Values now come from a buddy allocator over 4 MiB arrays, and
slots are in fixed pages.

| One run each | Growing arrays | Pool |
|---|---|---|
| `StoreBenchmark 1000000 3`, initial heap 1 GiB: young pauses in total, and the longest | 12.4 s; 6.4 s | 0.12 s; 26 ms |
| The same: live heap for a lock | 370 B | 330 B |
| `StoreBenchmark 500000 16`: resident memory; live heap for a lock | 4,085 MiB; 1,120 B | 1,192 MiB; 1,125 B |
| 30,000/s on 1.5 million locks in one shard, with 8 node faults and 4 shard changes: p99; share within 300 ms | 494 ms; 96.7% | 77 ms; 99.5% |

The last row's second run also had other changes, none of them in the guarantor's store. Pauses of 270 to 590 ms remained in it
wherever a heap had to grow beyond its initial size, so a node's initial heap must cover its table.

| Not built | Why |
|---|---|
| Chains of fixed-size cells | No fragmentation, but a sweep or a copy takes one cache miss for every one to three records |
| Free lists by size class | Locks grow together, and the classes that they leave are never used again |
| Memory outside the heap | A second limit for operators to size, and no further gain in pauses |
| Replay in parallel by segment | A node of a full-size network holds 2.5 million locks, which replay in a few seconds |

A record is still 64 bytes in the log. The 120 bytes that reached the disk for each were the rounding of small commits to 4 kB
blocks, and fell to 85 with larger batches. Checkpoints did not start in any whole-system run, so their effect on latency there is unmeasured.

Before (ebfab54) and after (6787270), side by side with pre-touched heaps and huge pages, one run each. Most of the difference from the
first round's figures is the idle machine and those two options.

| | Before | After |
|---|---|---|
| `ShardBenchmark DIRECTORY 1000000 1 20000 128`: votes per core-second, three intervals (with the new verifier) | 21,700 to 24,900 | 25,700 to 30,800 |
| Restart, 1 million locks; 40 million (`StoreBenchmark`, on tmpfs) | 2.5 s; 33.6 s | 1.7 s; 26.0 s |
| Heap for a lock with one record | 122 B | 145 B |
| Copy at a failover; at a repair | 0.68 s; 0.75 s | 0.77 s; 0.77 s |
| Move, split and merge, limited to 16 MiB/s; their longest pause | 8.7, 4.3 and 4.4 s; 14 ms | 9.6, 4.7 and 5.0 s; 11 ms |

A copied lock is about 10% larger now, because it carries its totals, and so the throttled copies take that much longer.
