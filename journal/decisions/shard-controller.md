# Failover and rebalancing

## Problem

Every member acknowledges every write, so a shard stops signing when any member fails. It should sign again within 5 s, and
must have 3 members again without an administrator.

## Design

One controller per operator acts, on the leader of the shard map. It keeps no durable state and only chooses which
reconfiguration to attempt, so a wrong suspicion or a second controller costs a copy and never a signature. It polls each node
every 250 ms. Two refused connections or one timeout of 1.5 s mark a node down. A primary also reports members that stall its
writes, which covers a slow disk and a broken link that the controller cannot see.

## Copy before or after signing resumes

One shard of 1,083,020 locks, no payment load, on a 32-core machine that other work kept at a load average of 20 to 50. The
failed node was both the primary and the leader, which is the worst case. Times run from the signal to the activation.

| Option | SIGKILL | SIGSTOP | Third member |
|---|---|---|---|
| Copy to a third member, then sign (default) | 4.3 s, 4.8 s | 6.4 s, 5.0 s | Included |
| `fail_over_to_survivors`: sign on two, then copy | 2.1 s, 2.4 s | 3.1 s, 3.3 s | 6 to 10 s later |

The copy took 1.7 to 2.7 s of the default's time, and 3.0 and 5.1 s for 0.9 million locks at 16,000 votes/s and a load average
of up to 130. The wrong guess was that detection would dominate: the default misses 5 s for a paused node from about a million
locks on. It stays the default because with two members a lost disk and a restart close the shard for good, while a slow
failover is hidden by the other operators. A standby copy on the spare node would give both, for a third more memory and
replication work; it was not built.

Moves, splits and merges copy first, at 16 MiB/s. Signing paused for 110 ms (move), 90 ms (split) and 46 ms (merge) with 0.8
million locks at 16,000 votes/s. Five copies of 1.08 million locks without load paused for 25, 30, 43, 132 and 355 ms.

## Rebalancing

The first version moved a primary to the node with the fewest, even if that node was not a member. A property test over 2,000
random layouts found that the next replica move could undo this, forever. Primary moves now only promote a backup. Each move
then lowers the sum of squared replica counts, or keeps it and lowers that of the primary counts, so rebalancing ends. With
more than four nodes it can leave primary counts that differ by more than one.

A split helps only if another node can take the load. So a shard is hot at 1.5 times a node's even share, and not at an absolute
rate alone: four equally busy shards on four nodes are left as they are.

## Second round: where the seconds went

The log line of a reconfiguration now has the time of each step. A paused leader cost an election (1 to 1.5 s), then a failure timeout
that began only on the new leader (1.5 s), up to three ticks of 250 ms, and the copy. The copy used 0.4 µs of CPU a lock but took
2 µs: it waited for 280 round trips between two busy event loops.

| Change | Gain |
|---|---|
| Followers poll the leader, so the timeout runs during the election | About 1.3 s for a paused leader, by the timeouts; `ControllerTest` fails without it |
| A failover starts when a node is marked down, not at the next tick | Up to 250 ms, by the interval |
| Pages of 1 MiB from a sealed shard, and a cheaper table | The copy of a million locks under load: 3.0 to 5.1 s before, on a busier machine; 0.9 to 1.7 s after. Side by side on idle event loops there was no gain (0.68 and 0.77 s), so the change's own gain is unproven |

Polling all nodes from every node would need no leader ID, but its calls grow with the square of the node count.

One shard for each operator, 30,000 transfers/s on a million and a half wallets, two runs on an otherwise idle machine. Times run from
the signal to the activation.

| Fault | Locks | Count | Time |
|---|---|---|---|
| SIGSTOP of a member that leads the shard map | 0.4 to 1.0 million | 10 | 2.2 to 3.9 s |
| SIGKILL of a member | 0.95 to 1.15 million | 3 | 1.8 to 2.6 s |

The long pauses at a seal were suspected of the Raft commit or the last copy pass. Those take 12 to 76 ms and at most 25 ms. In the first run
one move paused for 520 ms, of which 470 were the wait for a member's answer to the seal, as long as the collector pauses that
[the store](guarantor-store.md) caused. That run had no collector log, so the link is inferred. After that fix, two splits and two moves paused for 24 to 126 ms.
A seal waits for every member that stays, so any stall of one of them still prolongs it.
