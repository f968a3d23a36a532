# A voided tap's money waits for the group that reversed it

**Found by** an independent tester (a model). A group answered `voided` while the guarantor was down, and then all its gateways were killed. Another group was available, but the coins returned only once the first restarted. Release 0.3.0 does the same.

**Cause.** Only the answering group stores the completion, and the terminal stops repeating after `voided`.

**Fix.** In 0.5.0 the ledger keeps the owner's signature, and [any gateway returns the tap](../decisions/returns-through-any-gateway.md).

**Test.** `AnyGatewayReturnTest`, `AcceptedRetryTest.voidedTapReturnsWhileTheGroupThatReversedItIsDown` and `FailedTapTest`.
