# Machines that a recovery omitted voted again, and new machines were not announced

**Found by** an independent tester (a model), on real processes.

1. An operator of seven nodes lost three voters of its shard map, and recovered on the other four. The three later started on their untouched disks, elected a leader, and signed a spend that conflicted with a vote of the recovered nodes.
2. An operator recovered on four new addresses. Every command succeeded and every node was ready, but no gateway found it.

**Cause.** The recovery told only the nodes of the new map that the old one had ended, and no step published an announcement.

**Fix.** Before `shard reopen` reopens a shard that a total loss has closed, it removes and revokes each node of the cluster directory that the new map omits. That announcement also carries the new addresses.
The revoked nodes read it from the ledger and refuse each other, so they have no quorum. The shard's minimum lock height is read afterwards.
The command now also waits for the voters, which the runbook had left to the administrator.

A step in the runbook would have been shorter, but forgetting it would cost a second vote.

**A wrong step.** With the revocation in place, the runbook asked only to stop the reachable nodes. A second tester (a model) then got a second vote from a site that was cut off and still ran, and so had not read its revocation.
No program can tell that site from a dead one. The runbook has its old step again, and the command refuses while a node is omitted or down, unless `--members-are-stopped` confirms it.

**Cost.** If a node is omitted, the first `shard reopen` takes about 5 s longer, needs every ledger primary, and needs upgraded ledger nodes and gateways, like `node remove`. An omitted machine needs a new name to return.

**Test.** `ShardOperationsTest.revokesANodeThatTheRecoveryOmitsBeforeItReopensAShard`.
