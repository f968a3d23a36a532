# A reversal mark is a lock

## Problem

A reversed payment could be submitted at another gateway and was accepted, because its guarantors voted for it again. They
must remember the reversal on all members, through copies and checkpoints, while released nodes share the shard.

## Options

| Option | Result |
|---|---|
| A flag in the record, with new log entries, replication messages and copy pages | Each needs a fallback and a moment at which it is safe. A copy through a released node drops the flags, and an upgraded log cannot be opened by the release |
| Coalesce the record, and keep the spend's ID elsewhere for the completing vote | A released primary would refuse too. But a union with a conflicting record gives the same interval, so the completing vote could be a second signature |
| One pseudo-lock for each lock, with the reversed ranges | The ledger calls an unknown lock fully spent, so the coalescer closes its gaps and marks spends that were never reversed |
| **One pseudo-lock for each reversed spend** | Chosen. No format changes, and union, copy, checkpoint and expiry need no code |

It costs about 150 B for each reversal until the lock's fallback time, and one more lookup for each vote: 0.8% of a guarantor's
Java samples.

A spend that is refused for a conflict is marked too. The record that refuses it may exist only in the primary's memory,
and after a failover the spend would get a vote. For the same reason that refusal becomes `unavailable` if the mark's write
meets a seal.

A released node that becomes the primary holds the marks and ignores them. That is the release's behavior, and it ends with
the operator's upgrade.
