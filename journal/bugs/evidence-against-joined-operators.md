# A restarted watchtower discarded evidence against joined operators

**Found by** an independent tester (a model).

**Symptom.** While ledger partition 0 was down, restarted watchtowers never published the evidence that partition 1 had found against operators that joined after genesis.

**Cause.** A watchtower knew those operators only from partition 0, kept them only in memory, and dropped evidence against any other key.

**Fix.** It reads the registry from every partition and stores the committees. It keeps the newest 4,096 pieces of evidence against unknown keys, and publishes them once it learns of their operator.

**Cost.** A new file, `committees.snapshot`, and one registry query for each partition.

**Test.** `WatchtowerNodeTest.joinedOperatorIsLearnedFromAnyPartitionAndSurvivesARestart`.
