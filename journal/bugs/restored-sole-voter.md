# A node restored from its time as the only node voted twice

**Found by** an independent tester (a model). An operator grew from one node to four and voted. The first node was restored from a backup of before the growth and
started first. It elected itself, signed settled coins again, and the operator was convicted.

**Cause.** That disk names one voter and one member, and nothing on it shows the growth.

## Fix

The growth needs a witness outside the operator. `node add` announces the new node on the ledger before it adds it, until the shard map has four voters.
A node that starts as the only voter leads nothing until `SoleVoterCheck` passes: it reads the announcement from a ledger node or a whole gateway group
(a gateway answers only once it has reached the ledger since its start), and every announced node must report that its Raft log names no larger group. A sole voter also refuses Raft calls, because it has committed entries that the real group lacks.

No command announced a growth before 0.4.0. So the leader of an operator that began with one node also reports, every 30 s, to the ledger nodes and gateways that it has several voters, and they store that.

A recovery from a total loss also starts with one voter. The report names the map's lineage for that reason. If the recovered map has several nodes, the first waits for any other one instead of all announced ones; its shards are closed while it is alone.

Gateways count only while no ledger node answers, and only if they run 0.4.0. Adding the second node waits until one gateway of every group has the announcement, so no whole group can be without it.

## Failed attempts

- Comparing map versions with the announced nodes: they report version 0 until they have a leader, so the check passed when all four started together. The test showed it.
- Asking only the ledger: a one-node operator could not restart during a ledger outage. `GatewayRestartTest` showed it.
- Accepting the stored copies of a gateway group: a tester (a model) got a second vote through a group that was down during the growth.
- Letting a node publish the missing announcement would let a stolen node change its operator's addresses. It was not built.
- After a total loss, asking every node of the first map: a tester (a model) found that one removed or dead machine blocked the recovery.
- After a total loss, relying on the report alone: nothing waits for it, and a tester (a model) got a second vote from a node that had recovered alone and grown later.
- Revoking the first node's certificate at the growth does not stop its votes, which the voting key signs.

## Cost

- An operator with one node votes about two seconds later after a start, and needs a ledger node or a whole gateway group then.
- Adding its second to fourth node needs the ledger, and the second also one gateway of every group. If the first node restarts before an announced node has run, it waits for that node.
- The restored node stays a shard member, but is a voter again only with an empty disk.

## Still open

An operator that grew under an earlier release is protected only once its leader and the ledger have run 0.4.0.

## Test

`ShardMapConsensusTest.nodeThatIsRestoredAsTheOnlyVoterStoresNoMap` and the two `...DoesNotLead` tests, and `AnnouncementOutageTest`.

A further tester got a second vote from a recovered first node that was restored beside two spares, while no witness had the growth report. One peer's answer sufficed, and a spare's log names no
voters. The node now waits until fewer than three of its peers are silent. A recovery with three absent nodes therefore needs `--nodes`.
`ShardMapConsensusTest.firstNodeOfARecoveryDoesNotLeadWhileAllOtherVotersMayBeSilent` shows it.

That rule assumed that the other voters are among the recovery's nodes. The next tester made two new nodes voters with `node add` while two listed ones were late, and got a second vote.
The commands now keep the assumption true: until the listed nodes are the voters, `shard reopen`, `node add`, `node replace` and `node remove` wait. So a map that ever had an open shard
is in the logs of three listed peers, or of all if there are fewer. Counting the announced nodes instead was rejected, because the lost machines are among them and would block the recovery.
The cost: a recovery whose listed machine never starts must be repeated with other `--nodes`. `ShardOperationsTest.revokesANodeThatTheRecoveryOmitsBeforeItReopensAShard` shows it.
