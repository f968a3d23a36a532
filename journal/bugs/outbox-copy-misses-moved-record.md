# A copy of the outbox missed a record that a compaction moved

**Found by** an independent tester (a model), by reading. A new disk could become ready without a reversal, which then had only one copy.

**Cause.** The copy ended at the durable end of the log as of the page's start. A compaction could move a record from before that position to after it.

**Fix.** A copy does not end before the newest moved record.

**Cost.** At most one more page and one fsync for each compaction during the copy.

**Test.** `OutboxCopyTest`.
