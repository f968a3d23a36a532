# An outage of one partition filled another's disk for good

**Found by** an independent tester, a model. Partition 1 was down while partition 0 took payments on a 640 MiB volume with an ample archive. Nothing was archived, and the volume was exhausted within two minutes.
With every node back, no further batch was sealed, and merchants had 1.1 of 32.4 million accepted units.

## Cause

Only files before the snapshot were archived. A snapshot is taken only when a batch closes, no batch closes while a partition is down, and an exhausted node closes none.

## Fix

The archive takes every committed file, whatever the snapshot. The primary reports its committed log position, and the history derived up to it, once a second and after each step of a replay. On a mirror, every durable record is committed.
A replay on a short disk waits for the archiver after each step, so it needs no more space than the first run did. It pauses while the disk is exhausted and the archive fails.

- The derived file in which the snapshot ends stays local, because a restart appends to it. The report pauses while a snapshot is saved, so that this holds for the next snapshot too.
- A replay now derives files that the archive already has. They should be equal, but an archive can outlive both data directories. So the archiver compares the bytes before it trusts an existing file.

## Rejected

- A snapshot inside an open batch needs the batch's running hashes in the format, and a mirror of the last release could not read it.
- Refusing certificates early enough to close the batch leaves a node that stops after minutes beside an empty archive.

## Cost

No format changes. A restart after a long stall replays a part of the log from the archive, or from the peer. The history after the snapshot exists only on the primary, as before, and is derived again if it is lost.
The keys since the snapshot still grow in the heap during such an outage. Bounding them needs an index that runs ahead of the snapshot.

## Test

`LedgerLimitsTest` stalls a batch, also through a restart and a new disk of either node, and requires a bounded data directory and every receipt in the export. A second case resumes an exhausted primary.
