# A backup from before a total loss overwrites the shard map (open)

**Found by** an independent tester (a model). An operator recovered with `init --after-total-loss`, and one node was later restored from a backup of before the loss. That node was elected and
installed its old map on the others. At the next failover the operator stopped for good. No second vote was seen.

**Cause.** The recovery starts a new Raft history with the group ID and the peer IDs of the lost one.

**Considered, not built.**

- Another group ID: a node that joins later with a plain `init` cannot know it.
- A fixed other disk ID for recoveries: it fails at the second recovery, and the leader would add the restored peer with its foreign log as a replaced disk.
- The likely fix: one node starts the recovery as the only voter with a random disk ID, and the others join it. A peer that is not a voter discards its log and draws a new ID before it is added.

**Test.** `ShardMapConsensusTest.diskFromBeforeATotalLossDoesNotReplaceTheNewMap`, expected to fail.
