# A voided tap's money waits for the group that voided it

**Found by** an independent tester (a model). Release 0.3.0 does the same.

**How it showed.** A group answered `voided` while too few guarantors ran, and then all three of its gateways died. The guarantors returned and another group took payments, but the coins came back only with the first group.

**Cause.** The task to complete the spend is only in the answering group's outbox, and the terminal stops after `voided`.

**Not fixed, and not attempted.** Other groups would have to follow the ledger's voided spends, or terminals would have to repeat until completion. Nothing is lost, and a wallet that is online has the coins released through any gateway.

**Test.** `FailedTapTest.tapThatADeadGroupHasVoidedReturnsOnlyThroughItsWallet`.
