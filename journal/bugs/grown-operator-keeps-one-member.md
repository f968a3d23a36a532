# A grown operator's shards had one member, and one restored disk signed twice

**Found by** an independent tester (a model), on real processes. An operator that was generated with one node grew to four. Its shard kept one member. After its administrator had set `replication_factor` to 3 by hand,
`node replace all` reduced the shard to one member again. A restore of that node's disk then gave a second vote, although the manual says that one old disk is safe.

**Cause.** `cluster.json` stores `min(3, nodes_per_operator)` for ever, and every later `node.json` gets that value. The leader applies its own, also downward.

**Fix.** Once three nodes are up, the controller takes the larger of its setting and `min(3, nodes that are not draining)`. That needs no change of any file, so operators that have grown already gain their members at the upgrade.

**Rejected.** Writing a higher value into new nodes' files leaves the old nodes' value, which applies whenever one of them leads. Keeping the count in the shard map needs a new format, and a command to raise it.

The first fix counted every node in the map. A second tester showed that an operator then stopped voting if its added node never ran, or if one of two nodes died.

**Cost.** A `replication_factor` below 3 no longer saves anything at an operator with three or more nodes. One that has grown to two nodes keeps one member, and with it the risk of a restored disk.

**Not done.** Once shards have more members than the setting, a node that never ran counts again; after a shrink to two nodes, that blocks failovers (read, not run).
A new node still gets the topology's `settings` and `controller`, and not what an administrator has edited on the other nodes.

**Test.** `ShardPlannerTest.grownOperatorGetsAndKeepsThreeMembers`.
