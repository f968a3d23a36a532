# Replacing a slow member

## Problem

A commit waits for all three members of a shard, and each of four nodes is a member of three quarters of them. So [one starved machine](../bugs/slow-member-was-never-replaced.md) sets its operator's latency.
About a tenth of the fleet's machines are starved at any time, each for 10 to 60 s. A replacement must therefore take about 2 s, and be repeatable at once. With exactly k operators left, its pause must be far below a tap's 300 ms.

Every figure is from real processes on 5 cores of a 32-core VM whose load average was 25 to 65, and from **one run** unless stated. SIGSTOP duty cycles starved the nodes. No run had the fleet's rate or separate machines.

## Detection

The [rules](../../docs/guarantor.md#slow-members) use two signals, because neither suffices.

| Signal | Misses |
|---|---|
| How long a commit waits for one member alone | A slow primary, which sees all acknowledgments late; two slow members; and the spare, whose health decides whether a move helps |
| How late a node's own timer runs | A slow disk or network |

The latency of the controller's status requests was rejected without a trial: four samples a second are too few, and a slow leader would find all others slow.

| What failed | Change |
|---|---|
| The first version compared only these delays. In an overload of all four cold processes, commits took 150 ms, some node was always three times later than the median, and it started 35 moves in about 20 s | The delay must also be twice the time to the first acknowledgment. The next two such overloads moved no shard for slowness |
| A node was excluded for 5 s after it was last slow. When the starvation moved straight to another node, nothing could replace that one | The exclusion runs from the detection. The node's current delay must still be low |
| A slow primary was demoted whenever the spare did not qualify at that instant. That pause waits for the slow node, and took up to 399 ms. The replacement followed 0.2 s later | Demotion waits for 2 s |
| A spare reported only its timer. An independent tester, a model, gave it an fsync of 400 ms and slowed a backup slightly. The shard moved there for good, and no tap met its deadline. With a hanging fsync, each attempt sealed the shard for 5 s | A node without commits times an empty write for each report. A slow node may replace one that is eight times slower |
| With an fsync of over 450 ms, some third of the window always lacked an acknowledgment, and counted as healthy. This was found by reading | A wait counts in each third that it spans |
| A window of 1.2 s | 0.9 s. Its own gain was lost in the noise |

A slow leader hands over first, because the controller's loop is on the path of five steps of each pause. The hand-over delays the replacement by 0.2 to 0.4 s.

## The replaced member's table

The replaced node is the next spare. To be usable it needs a position in each new member's table, and it has never read them.

| Option | Why not |
|---|---|
| Read both sources in full, as before | Calculated for 20 million locks: 1.2 GB and 75 s after each replacement, and again after the rebalancing. The next slow machine comes sooner |
| Send a fingerprint of each lock, and read the locks that differ | A fifth of those bytes. But a table can cover more than its log, so the node would have to log its whole table again |
| Start at the source's sequence number at its install, with no other change | Unsafe. A write that the seal interrupted may be on the source only. Its repetition in the next epoch gets a vote and changes nothing there, so the copy would miss it |

The last option is safe once **every write raises its lock's sequence number**, and that was built. Earlier decisions [declined this rule](background-work.md#not-built), because "no second vote" rests on it.
The rules for seal, read and activation are unchanged, but this one is new, so it has a differential test and mutants. The argument:

- The replaced process was a member of the parent, so it has logged every record that got a vote until then.
- A source confirms that its configuration replaced that parent directly. It took its sequence number before any write of that configuration.
- A later vote needs a write on every member, which raises the number. A source that was no member then gets the record in a page, which raises it too.
- The first pass reads all closed locks, because a lock that is closed again changes no bit.

Without the raise for a repeated spend, 20 of the differential test's 40 seeds fail. Two other mutants of the source survived it: no raise for a repeated page, and the later position after a merge. `RepeatedWriteTest` and `StandbyCopyTest` got cases for them.

The totals that verify a copy can fail for an inherited one, since members differ in interrupted writes and in when they coalesce. A full copy under the seal would follow. So the node then compares the totals
of the locks that changed since the inheritance. A tolerance on the old totals was rejected, because it could hide an omission.

## The pause

One operator with the real controller, 13 million locks in eight shards, and 20,000 votes a second. Its shard map was a file, so these pauses lack a Raft commit. The slow node stopped for 70 ms of every 120.

| Case | From the start of the starvation to the last activation | Pre-copy, ms | Seal to activation, ms | Slowest vote, ms | Refused |
|---|---|---|---|---|---|
| Six shards to their spares | Under 2 s | 188 to 375 | 19 to 63 | 179 | 0 |
| 22 s later, all eight shards to the node just replaced | Under 2 s | 523 to 814 | 14 to 47 | 174 | 0 |
| 6 million locks and no standby copies, four and eight shards | 7 and 8 s | 6,100 to 7,100 | 11 to 51 | 258 and 323 | 0 |

The votes' p99 was about 100 ms while the node was a member, and 20 to 45 ms afterward. The full copies raised it to 110 to 190 ms, and to 302 ms in one second. That is still a gain for a starvation of 15 s or more.
A shard of a million locks or more therefore waits for its standby copy. At 120,000 transfers a second the spare has four to five times as many changes to read, so expect a pre-copy of 1 to 4 s there.

| Change | Effect |
|---|---|
| The old primary holds requests through the seal, and learns the new map at once | The client's five attempts end after 150 ms. In `SlowMemberTest` a pause of 220 ms refuses nothing. A gateway learns a new primary from the held request's reply, so in one round trip |
| A primary seals itself when a backup refuses a write as sealed | It used to fail whole calls, which clients do not retry. Not measured by itself |
| Each page of slots has its highest sequence number | A pass with few changes reads one word in 4 KiB. The pass under the seal took 2 to 22 ms for 1.6 million locks. Not measured by itself |
| Activations that wait share one compare-and-set | With Raft, concurrent ones failed each other, and the last of four shards paused for 175 to 382 ms. Afterward the longest pause was 189 ms, and most were 40 to 90, of which Raft took about two thirds |

The first version of the shared activation did not check that the new members were still in the map. The same tester removed a node during a move to it, which halted the leader. `ReconfigurationTest` now has that case.

## Taps with exactly k operators

3-of-3 in three emulated sites, with 400 taps a second and a quiet p50 of about 100 ms. One node of **each** operator stopped for 200 ms of every 250, and another took its turn every 15 to 30 s. Shards had about 5,000 locks. No run had a violation among 13,000 conflict probes.

| | Success | Worst 10 s |
|---|---|---|
| Before | 0.020 | 0.001 |
| After, without shared activations | 0.914 | 0.82 |
| After | 0.915 | 0.75 |

One operator of 1-of-1, each of whose nodes in turn stopped for 300 ms of every 350, had a success of 0.84 on 0.5.0, and 0.90 with two upgraded nodes. Shards whose spare ran 0.5.0 kept their slow member. Neither run had a violation.

## Stalls shorter than the detection still fail taps

With exactly k operators, the 11 starvations above failed 250 taps on average, which is 0.6 s of all traffic. Those are the taps of the 1 to 2 s before the replacement.

Single stalls of one node of 1-of-1 with four shards, at 400 taps a second on an overloaded machine (p50 120 to 160 ms):

| Stall, ms | Failed taps in its 10 s |
|---|---|
| 300 | 80 |
| 500 | 157 |
| 1,000 | 406 |

The intervals with stalls of 100 and 200 ms were spoiled by the machine's load. So a stall fails about the taps that arrive during it, once it exceeds a tap's slack. None of these stalls moved a shard.

That bounds the gain. With 36 of 36 operators and a new starved machine at each every 90 s, some operator is within its 2 s for 55% of the time, by calculation. About one operator in twenty has two starved nodes, and then keeps one.
Those taps succeed only if the delay fits their slack. Hiding it needs a fourth member and commits that wait for any two backups, which changes the rules of the seal and the read, and was not built.
