# A conviction split a half-upgraded gateway group

**Found by** an independent tester (a model). After a conviction for a false statement, a gateway that restarted beside peers of another release never became ready.

**Cause.** 0.3.0 put the new kind of evidence into method 416, and 0.2.0 could decode neither its requests nor its responses.

**Fix.** Method 416 carries only what 0.2.0 reads, and the new method 444 carries everything.

**Cost.** A peer of 0.3.0 learns such convictions, and committees of over 31 operators, only from the ledger, the watchtowers and peers of its own release.

**Test.** `GroupStateTest.convictionForAFalseStatementDoesNotSeparateAGatewayFromOlderPeers`.
