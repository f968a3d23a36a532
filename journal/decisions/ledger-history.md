# Ledger history: index, archive and repair

## Problem

The ledger's index was a fixed table of chains through its history file. A lookup cost 4, 22 and 205 µs at 1, 10 and 100 entries a
bucket, and up to 23 ms uncached, on the event loop. Nothing could be deleted. A report that met a flipped bit halted the primary, and a
new disk stalled batches for up to 2.3 hours for each day of history.

## Design

The log, the history and the index's keys are append-only streams in files of one size, with a checksum for each kilobyte. One reader
tries memory, the data directory, the archive and the peer. Archiving, repair and filling a new disk are all "read, then write".

| Choice | Alternative, not built | Why |
|---|---|---|
| RocksDB holds only a 64-bit hash and a pointer, and only for keys that a snapshot covers | All history in RocksDB | Its files change, so they cannot be archived or repaired by the block. As it is, the index is disposable, and the simulator replaces 100 lines |
| RocksDB | Immutable sorted runs in the archive | They would bound the local disk entirely, but every new operation would read the archive, and merging terabytes is what RocksDB does well |
| The mirror copies snapshots | The mirror runs the state machine | Twice the heap |
| A read-only pass loads what a command can need | Suspending a command at a miss | Queries would see half a command. The price is about 2 µs a transfer on the event loop |
| Convert the old file in one pass | Replay the log at the upgrade | Hours of stall |
| Guarantors and gateways rewrite from memory | Copy from peers | Memory already has the state, and a checkpoint already exists |

## Measurements

[The manual](../../docs/ledger-history.md#measurements) has the current figures. Beside the previous storage, one run each at a load average
near 100, `LedgerBenchmark DIRECTORY 300000 20000 50 10` gave:

| µs a transfer | Before | After |
|---|---|---|
| Verification | 9.3 | 9.3 |
| Primary's event loop | 5.9 | 8.1 |
| Primary's disk threads | 1.1 | 1.9 |
| Mirror | 1.5 | 1.7 |
| Sum, and in a round with a snapshot | 17.8 and 18.9 | 21.1 and 25.5 |

## Wrong guesses

**The history is the same in every replay.** The first version chained index entries through a pointer in the blob, and that chain restarted at each
snapshot. A primary that replayed with other snapshot times would have written other bytes than its peer held. `RandomFaultsTest` now
compares a run full of faults with a replay from genesis.

**The peer has everything.** It lacks the history since the last snapshot, and the log's uncommitted end. Flipping a bit in every file found the first
at once, and the network simulation found the second in one seed of 100: the partition stalled for good. Memory now keeps the uncommitted
records and 16 MiB of history. A restart derives the history again and drops uncommitted records from the damage on. One seed in 500 then showed that
this check was skipped while the mirror had no snapshot at all, and 13 in 600 that memory was freed before a lagging mirror had its copy.

**RocksDB's lookups slow down with size.** They took 44 µs at 50 million entries right after a bulk load, and 9 µs once compaction had caught up.

**A file is covered by whichever scrubber owns its range.** Archived log files whose segments still existed were checked by neither, and nor was the
header of an empty segment.

## What remains

- The index grows on the local disk, by less than 1% of what the archive takes.
- The event loop still reads from disk once when rules version 2 starts, and for a bundle in which one input has over 16 conflicts.
  `signonce_ledger_blocking_lookups` counts that. If that data was only on the peer, the primary [halted until 0.4.0](../bugs/halt-on-missing-history.md).
- Until 0.4.0, [history that both nodes lacked](../bugs/history-that-both-nodes-lack.md) needed a restart, and [a scrub read the page cache](../bugs/scrub-read-the-page-cache.md).
