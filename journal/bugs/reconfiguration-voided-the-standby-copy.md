# Every reconfiguration voided the standby copy

**Found by** the author of the [standby copies](../decisions/standby-copies.md), a model, who left it as a known issue.

**How it showed.** After a split, a move or a failover, the spare deleted its copy and read two members again, for up to two minutes. A failover in that time copied the whole shard while it was sealed.

**Cause.** A copy's position belonged to one configuration, and a replaced member deleted its table.

**Fix.** Positions belong to keys and to a source process, whatever the epoch. A replaced member [inherits positions](../decisions/slow-members.md#the-replaced-members-table) in its successors.

**Still open.** A spare that has restarted, is down or lacks memory has no copy. With five nodes or more, a reconfiguration can also choose a spare that has none. The expected failure in `ControllerTest` stays for these cases.
A restarted spare cannot keep its position, because its disk may be an old one.

**Cost.** A repeated write is now copied again. An install from an inherited position may scan the changed slots on both nodes.

**Tests.** `StandbyCopyTest`, `CopyPositionDifferentialTest`, and a mutant in `MutationTest` that inherits a later position.
