# A repeated operation named another batch

**Found by** seed 7341403 of the whole-network simulation.

**Symptom.** Two receipts for one `CollectReturns` said `applied`, with different heights. It took effect once.

**Cause.** A collection of returns, a note and a reclaim are idempotent by their subject, so the ledger kept no record of their IDs, and answered a repetition with the open batch.

**Fix.** Under rules version 4 it records their first decision that is no refusal. They still run at each repetition, so batches are unchanged, and earlier logs replay as before.

**Cost.** One lookup, one key and about 50 B of history for each such operation. One with a new nonce is logged even if it changes nothing.

**Not covered.** An operation that was first decided before the upgrade.

**Test.** `ReturnBalanceTest.repeatedCollectionNoteAndReclaimGetTheirFirstDecisions`.
