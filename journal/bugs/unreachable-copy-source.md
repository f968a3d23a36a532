# A failover retried one unreachable source for ever

**Found by** an independent tester (a model). The spare node had no route to one backup, and the other backup crashed. The operator never voted again, although the spare could reach the primary.

**Cause.** Every attempt chose the same source.

**Fix.** The driver remembers the source from which each node last failed to copy, and prefers any other.

**Cost.** None; the first attempt still takes its timeout.

**Test.** `ControllerTest.copiesFromAnotherMemberIfTheSpareCannotReachTheFirst`.
