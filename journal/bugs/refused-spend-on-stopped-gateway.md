# A refused transfer settled when a stopped gateway returned

**Found by** an independent tester (a model). A gateway logged a transfer's certificate and crashed before a peer had it. Its peers later refused the retry with a final
`lock_expired`. The gateway restarted, and the transfer settled.

**Cause.** `SpendInspector` excluded a certificate once two of three gateways lacked it. That rules out an acceptance, but not a settlement.

**Fix.** Every gateway of the acquirer must answer. A restart forgets which transfers the outbox holds, so for a transfer none may have a backlog or recovered entries.

**Cost.** While any gateway is down, the refusals that need this check are `pending`. A conflict that more than n-k operators name does not need it.

**Test.** `RefusalFinalityTest.spendThatOnlyAStoppedGatewayHoldsIsNotRefusedForGood`.
