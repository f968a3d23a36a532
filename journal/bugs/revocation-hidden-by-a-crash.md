# A crash of partition 0 hid the revocation of a voting key

**Found by** an independent tester (a model). The primary of partition 0 was killed right after the receipt, before a gateway's next poll. The key then counted for as long as that node was down.

**Cause.** Only that primary knew the revocation before the end of its batch. The other partitions answered with their old list, and relays only passed the question on to partition 0.

**Fix.** Before the receipt, partition 0 sends the signed list to every other ledger node, the watchtowers and the operators' seed nodes, and waits up to 1 s. Without the confirmation of another ledger node, the
request fails with a retryable error. A relay answers with the list that it holds if the partition does not answer within 1 s, and another partition serves the longer of the two lists.

The list is only in the relays' memory: many hold it, and each gateway stores it within seconds. A repeated revocation sends nothing once a ledger node has confirmed, so an operator cannot multiply calls with it.

**Rejected.** Carrying the list in vote replies changes the payment path's format. A poll by each guarantor adds 240 callers to partition 0 for an event that is rare.

**Cost.** A receipt takes up to 1 s longer. **What remains:** a gateway group that reaches no holder of the list cannot tell a revocation from an outage of the ledger, and keeps accepting.

**Tests.** `RevokedKeyTest.crashOfPartitionZeroAfterTheReceiptHidesNoRevocation` and `VotingKeyRevocationTest.receiptWaitsUntilAnotherLedgerNodeHoldsTheList`.
