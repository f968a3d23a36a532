# A backup from before a total loss overwrote the shard map

**Found by** an independent tester (a model). An operator recovered with `init --after-total-loss`, and one node was later restored from a backup of before the loss. That node was elected and
installed its old map on the others. At the next failover the operator stopped for good. No second vote was seen.

**Cause.** The recovery started a new Raft history with the group ID and the peer IDs of the lost one.

**Fix.** The first node starts the recovery as the only voter, with a random disk ID, and the others join it as new disks do. An old disk therefore addresses peers that no longer exist.
The recovery also starts a `Lineage`, which the leader gives to each node before it uses it. A node with an earlier history halts, because the leader would otherwise add it as a replaced disk, with its foreign log.

**Rejected.**

- Another group ID: a node that joins later with a plain `init` cannot know it.
- A fixed other disk ID for recoveries: it fails at the second recovery.

**Cost.** A recovery needs the first listed node, one other, and the ledger or a gateway group. `shard-map-peer` has format version 2. An operator that recovered under an earlier release has no lineage, and must delete its older backups.

**Test.** `ShardMapConsensusTest.nodeOnADiskFromBeforeATotalLossHaltsAndLeavesTheNewMap`.

## An earlier leader halted recovered nodes

**Found by** a model that read the fix. After a second recovery, the voters that it had omitted started and elected a leader. That leader sent its lineage to a recovered node, which halted and told the administrator to empty the current disk.

The IDs were random, so a node could not tell which of two lineages was the earlier. The ID is now the version of the recovery's first map, which is its wall-clock time and already orders the maps.
A node refuses an earlier lineage and keeps running. Two recoveries with clocks that are wrong by more than the time between them are ordered wrongly; no node then joins the other's lineage either.

**Test.** `ShardMapConsensusTest.leaderFromBeforeASecondTotalLossHaltsNoRecoveredNode`.
