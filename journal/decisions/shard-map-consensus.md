# The shard map on Apache Ratis

## Problem

Two successors of one shard configuration could both sign, so the register that activates configurations must never lose a
committed update: not after a power loss on every node, and not with one disk rolled back. It is off the payment path, but
it runs in each of the 20 guarantor JVMs of a local cluster, and that cluster has to start on 2 cores.

## Transport

| Option | Result |
|---|---|
| `ratis-grpc` | Not built. It needs a second port, TLS configuration, Netty and set of I/O threads in each node, and its traffic would bypass the fault injection that wraps the node's network |
| Ratis's transport interface over the node's own RPC | Chosen. Four methods, mutual TLS from the existing access rule, and a place to add the missing fsyncs |

`ratis-metrics-default` 3.3.1 did not resolve from Maven Central. Ratis needs some provider, so one that exports nothing is
registered instead of mixing in the 3.2.1 jar.

## What Ratis 3.3.1's source showed

| Assumption | Source | Consequence |
|---|---|---|
| The term and vote are durable before a reply | `AtomicFileOutputStream` syncs the file and renames it. Nothing in Ratis syncs a directory | The transport syncs the directory before a vote request or reply, and after a term change |
| A log entry is durable when it is counted | True for its content. The name of a new segment is not synced | The state machine's `flush` hook, which runs before the flush index advances, syncs the directory |
| An installed snapshot is durable | `SnapshotManager` writes and renames without any sync | The tree is synced before the reply. A power loss in between costs one disk |
| Reads are linearizable | The default read option answers from whoever believes that it leads | A read is a log entry. Reads happen only around reconfigurations |
| A new peer ID is a new voter | Messages are dispatched by group, not by addressee, so a node with a new disk answers for its predecessor | The transport rejects a message for another peer ID |
| A paused node recovers | A pause of 60 s closes the server, and a removed peer closes itself | The threshold is raised, and a closed server is restarted |
| Any three voters can elect a leader | A candidate that has committed entries ignores the vote of a peer with an empty log | Safe. A voter with an empty log counts as a lost disk, so with the leader also down there is no leader until it returns. A test that rolled a voter back to an empty disk hung on this |
| A torn tail is truncated | A checksum error fails the start by default | `WARN_AND_RETURN`. With the default, the test that tears every voter's last entry never gets a leader |

The added fsyncs come from reading the source. The tests here keep the page cache, so they cannot show that one is missing.

## Four voters

The argument for an even number of voters was only on paper. `ShardMapConsensusTest` commits an update while one voter is
down, rolls back a second voter's disk, and starts those two first. With four voters they elect no leader, and any third
voter brings the update back. With three voters the same steps lose the update, and the test keeps that case to show that
it can fail.

The price is that four voters tolerate one failure, like three, and that an election after a failure needs all three
survivors.
