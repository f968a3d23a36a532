# A voided tap's money waits for the group that reversed it

**Found by** an independent tester (a model). A group answered `voided` while the guarantor was down, and then all its gateways were killed. Another group was available, but the coins returned only once the first restarted. Release 0.3.0 does the same.

**Cause.** Only the answering group stores the completion, and the terminal stops repeating after `voided`.

**Still open.** No fix was tried. Another group would need a stored copy before the answer, which a group that must work alone cannot wait for, or the ledger would have to keep the owner's signature.

**Test.** `AcceptedRetryTest.voidedTapReturnsWhileTheGroupThatReversedItIsDown`, expected to fail. `FailedTapTest` also shows that a wallet which is online has the coins released through the other group.
