# Replication and reconfiguration of a shard

## Problem

A vote must survive any crash and one lost or rolled-back disk. A shard must sign again within 5 s of losing its primary,
and a planned move of a million locks may pause it for 200 ms.

## Decisions

- **Every start is a reconfiguration.** Genesis shards have no members, and `init` writes an empty log. A first start, a restart
  and an empty disk therefore run the code that a failover runs, and the unreplicated baseline was the same code with one
  member.
- **New members pull and check.** The first idea was a driver that reads and pushes. Having the
  new member pull lets it refuse an install for which it lacks a complete read, so a stale or wrong driver cannot skip a step,
  and the records cross the network once.
- **Each new member has its own source.** Every sealed member holds every record that got a vote, so a survivor is its own
  source and copies nothing. The model check of the original procedure read one source for all members. The simulation covers this variant;
  no model check does.
- **The epoch is the map's version plus one**, not the parents' epoch plus one. Two attempts with different parents then never
  share an epoch.
- **Copied pages are always logged.** Skipping a page that changes nothing looks safe and is not: closing a gap is not
  logged, so the table can cover more than a replay of the log does. This was found by reasoning, before any test.
- **One floor for each node**, since a higher floor only refuses more. Deletion still waits for a floor that all members of the
  shard have fsynced.
- **Reopening fails if the shard is readable.** Otherwise it could have voted for a new lock between the height query and the
  seal.

## Timings

`ShardBenchmark DIRECTORY LOCKS RECORDS RATE 128`, with four nodes in one process on loopback TLS and real fsyncs, on a
32-core VM at a load average of 40 to 110. The pre-copy runs at 16 MiB/s. The shard map is a variable, so add one Raft commit
to each pause, and the failure detection to a failover. The load adds 100,000 locks.

| Total / pause | 1 M locks × 1 record, 20,000 votes/s, two runs | 250,000 locks × 16 records, 10,000 votes/s |
|---|---|---|
| Move | 9.4 s / 11 ms; 12.1 s / 38 ms | 12.0 s / 24 ms |
| Split | 4.4 s / 13 ms; 5.9 s / 43 ms | 5.8 s / 11 ms |
| Merge | 4.8 s / 14 ms; 6.4 s / 36 ms | 6.0 s / 7 ms |
| Failover to an empty node (all pause) | 1.6 s; 3.0 s | 1.6 s |
| Restart of a node | 6.2 s; 6.6 s | 7.0 s |
| Repair of the restarted node (all pause) | 1.5 s; 1.4 s | 1.3 s |

No vote was refused during a move, split or merge: the client retries through the pause. The p99 latency during them was 11
to 57 ms, except in the run at load average 110, where it reached 789 ms.

## Known limit: failover of a large table

A failover pauses until the new third member has a full copy, at about 100 MB/s here. A million locks with 16 records each
are 700 MB, which extrapolates to 7 s, and to 25 s on a 27 MB/s link. That misses the 5 s target, though the committee's other
operators hide it. Three remedies were considered and not built:

| Remedy | Why not |
|---|---|
| Activate the two survivors at once and add the third later | In that window one lost disk and one restart close the shard for good |
| Copy only intervals and the last 60 s, a sixteenth of the bytes | The new member would refuse retries of the 16 newest spends, on which a pending transfer relies |
| Keep a spare node warm by continuous pre-copy | It writes a lock's whole state for each vote, ten times the log's bytes |

## What the tests found

- A scripted test showed that backups never deleted expired locks: the primary stopped sending the floor once its own table
  was empty.
- 2 of the first 12,000 seeds refused an honest retry. A primary whose clock was a day behind stamped the newest record as
  the oldest, and a backup coalesced it. A record's time now never precedes that of the lock's last record.
- The first scenario was weak. With the incarnation removed it needed 1,126 seeds to find a double signature, because most
  restored disks lacked the current install record and were rejected for that. The scenario now prefers recent backups,
  and cuts all power at the instant of a vote. The three mutations (fsync, seal, incarnation) are each found within 32 seeds.

## The long run

`simulator/run guarantor 0 100000 6` at commit 02737c1 took 23 minutes: 886 million events, 7.3 million votes, 13.4 million
conflict refusals, 1.9 million activations (171,000 of them splits and 93,000 merges) and 1.27 million faults, among them
58,000 old disks, 58,000 empty disks and 104,000 power losses on all nodes. No seed had a double signature or missed the
liveness check. 99,999 seeds passed.

Seed 64798 failed because a node refused to start on a log segment with a damaged header. A trace of its directory
operations shows a defect of the simulated disk queue: the power failed in the middle of one task, and the queue then ran
part of the *next* task, as it does for a task that a kill interrupts. That task reused a segment whose rename was not yet
durable. The production queue starts no task after one has failed. With the pending tasks dropped at the crash, seeds 64500
to 65099 pass; the other seeds were not run again.
