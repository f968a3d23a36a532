# The ledger trusted an index that had lost keys

**Found by** an independent tester (a model).

**Symptom.** After one flipped bit in `ledger-index/MANIFEST-*`, a repeated payout paid twice. The same bit in the payment index, or a move of the archive followed by a crash, gave a final
`payment_not_found` for confirmed payments. A payment index without its MANIFEST was never built again.

**Cause.** RocksDB takes a MANIFEST record that reaches past the end of the file for a torn tail, and drops the tables that it lists. It still replays its write-ahead log, which has the newest
label. Both indexes took that label as proof of all earlier keys. The payment index was discarded only for the status `Corruption`, and a missing file is an `IOError`.

**Fix.** Each write also stores its sequence number as a key, and the count of writes. A flush stores whole writes, so a lost table leaves a gap, and `RocksKeys` does not open a database with a gap.
Both indexes are built again whenever they do not open. After a failed read or write, the payment index is reopened and verified; before, a failed query left it closed until its next run was due.
An index of 0.3.0 has no markers, so it is built again once.

The markers are in the same column family as the keys, because another family would be flushed on its own and prove nothing.

**Cost.** One key for each write, and one read of each at a start. After the upgrade, a ledger node is not ready until it has built its index, and lookups by ID are unavailable until the payment index has
caught up. A primary of 0.3.0, and a node that asks one, still trust the old index.

**Tests.** `PointerIndexTest.givesNoAnswerAfterItHasLostATable` and `indexOfAnEarlierReleaseIsBuiltAgain`; `PaymentIndexTest`.

**A restart before the primary's first snapshot**, which is due after a minute, also builds the payment index again. That start replays the log from genesis into a new lineage, and the index holds pointers into the old one.
It covers at most that minute. Later restarts keep the index.
