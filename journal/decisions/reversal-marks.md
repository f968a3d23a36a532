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

## Replaced by a bit

The choice above was wrong about the cost. Anyone can void spends to their own account, and 40,000 spends of one coin left 40,001 entries until the
fallback time. A mark is now a bit of the exact record, so the limits on records bound it. A refused spend gets none. Instead the primary writes the record that
refuses it to all members; for an interval, one coin under an ID that no spend has.

| Way to live with nodes that lack the bit | Result |
|---|---|
| Change the stored spend ID | An old node merges both IDs into an interval, which loses the completing vote |
| Send bits as separate marks, and fold them on arrival | A copy is verified by its number of locks, which folding lowers |
| Use bits when the shard's members can read them | The operator's fourth node may copy the shard later |
| **Use bits when every node in the shard map can read them** | Chosen. An old decoder rejects the flagged counts, so a mistake stops a node and signs nothing |

Separate marks are not converted or deleted. They do not name their lock, and a paged copy could keep a record and miss its deleted mark.
