# Evidence for an older spend was late or never published

**Found by** an independent tester (a model).

**Symptom.** An equivocation on a settled spend produced no evidence while another ledger partition was down, or if the second spend also overlapped four small spends without the equivocator's vote.

**Cause.** A watchtower had one queue for all partitions, which advanced only if all answered. `find_conflicts` returned the first four conflicts.

**Fix.** Each partition has its own queue. `find_conflicts` adds a certificate for each member that voted only for other conflicts, as settlement already did. A call asks about 8 spends, so its answer fits in a response.

**Cost.** More and smaller calls. The ledger visits all overlaps of a spend, instead of four.

**Tests.** `WatchtowerNodeTest.partitionThatIsDownDelaysNoEvidenceOfAnother`, `PaddedCertificateTest.smallConflictsHideNoVoter`.

**Still open.** A watchtower keeps votes and statements only in memory. Once it has forgotten a vote whose spend never settled, or a statement, a later conflicting vote convicts nobody unless it reaches the ledger in a
certificate over settled or released coins. No fix was attempted; it needs a durable store of unsettled votes. `WatchtowerNodeTest.restartForgetsNoVoteForASpendThatNeverSettled` is expected to fail.
