# The shard map's log with a large map, a slow disk or a damaged file

**Found by** independent testers (models), the first two by reading the code.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A map over 1 MB could not be stored | Ratis limits an entry to its appender's buffer, and the map's own limits allow 5.5 MB. The leader also encoded the map once for each node | The buffer has 6 MiB, below the RPC limit of 8, and the map is encoded once | `RaftEntrySizeTest`, `StoredShardMapTest.storesAndReopensTheLargestMap` |
| If every commit took over a second, each leader gave up its leadership | The probe for a stalled disk had a fixed timeout | The timeout doubles after each stalled probe, up to 8 s, and a fast probe resets it | `LogStallDetectorTest` |
| With a damaged `shard-map/`, `start` exited with 70, and systemd restarted it for ever | Ratis opens in the background, where every failure was a halt | A halt for `UnusableDataException` exits with 2. Errors of the operating system keep 70 | `RaftRegisterTest.reportsADamagedLogAsUnusable` |
| Damage in the log was found only at the next start | Ratis never reads a segment again | `RaftLogScrubber` compares the committed entries with Ratis's cache every 5 s, and rewrites them in place | `RaftRegisterTest.findsADamagedLogWhileItRuns`, `repairsACommittedEntryOfItsLastSegment` |
| Damage in the last segment silently rolled a voter back | Ratis truncates it like a torn write. Its strict policy would stop every voter after a power loss | Each peer stores the last index that it has acknowledged, and a node whose log ends before it refuses to start | `RaftRegisterTest.refusesToStartWithoutACommittedEntryOfItsLastSegment` |
| `node list` showed a new voter while the map still needed the previous majority | Ratis reports a configuration as soon as it is appended | The list changes when the second entry of the change is applied | `RaftRegisterTest.listsNewVotersOnlyOnceTheirChangeIsCommitted` |

A segment that Ratis has evicted from its cache, beyond the newest six, is reported but not rewritten. A later snapshot purges it. A guarantor that finds damage as it starts still refuses to run, and copies from its peers only after `signonce init`.
Discarding its disk by itself was rejected: a fault that all nodes share, such as a bad release, would erase every copy.

**Cost.** 5 MiB more direct memory for each guarantor. Nodes of 0.3.0 cannot store a map over 1 MB.

## The scrub deleted the open segment

An independent tester (a model) slowed a voter's first write to a new segment. The voter then acknowledged entries into a deleted file, and its next start failed.
The first version of the scrub listed the segments through Ratis, whose listing deletes an open segment of size 0. The scrub now lists the directory itself and skips empty files.
`RaftRegisterTest.scrubKeepsAnEmptyOpenSegment` shows it.

## The newest entries, missing segments and the page cache

**Found by** a model that read the first fix.

The commit index was stored every 5 s, so damage in a later entry still rolled the voter back. The commit index was also the wrong bound: a leader commits with an acknowledgment before the follower learns of that.
`AcknowledgedIndex` replaces it. A follower stores it before it answers an append, and every peer before it applies an entry. A leader announces no commit beyond its own index.
The index falls before a later leader's entries replace uncommitted ones, so a crash at that point refuses no start. A damaged index file counts as absent.

Storing it in the state machine's `flush` was rejected: Ratis calls that before the entry's fsync, so a power loss would stop every voter.

The scrub looked only at the files that exist, and read them through the page cache. It now reports a gap in the segments, and reads with `O_DIRECT`.
It does not create a missing segment: Ratis holds the descriptor of the open one, and a closed one that reappears during a purge would leave a gap that stops the next start.

**Cost.** Each entry takes one more fsync on each voter, two of them in sequence with the commit. A leader needs its followers to answer within 1.5 s, which now includes that fsync.

**Tests.** `RaftRegisterTest.refusesToStartWithoutAnEntryThatItHasJustAcknowledged`, `refusesToStartWithoutAnEntryThatItHasJustCommittedAsTheLeader`, `startsAfterALaterLeaderHasShortenedItsLog` and `reportsAMissingSegment`.
