# Free slots kept a nearly empty table coalescing recent records

**Found by** an independent tester (a model), who restarted a node after many locks had expired. With its table at 9% of `max_table_bytes`, the node coalesced unsettled records from an age of 10 s, and no alert fired.

**Cause.** Only a new lock of the same segment could reuse the slot of a removed one. The budget had to count those slots, because no record could use their memory.

**Fix.** When the budget's cursor reaches a segment whose free slots exceed 1/32 of its live bytes, it replaces the segment with a copy, by the code that copies pages between nodes. It compares the totals afterward.

A scan relied on locks that never move. A checkpoint that had stopped within the segment would miss the locks that moved down, and the log has no other trace of them.
So the new segment numbers its cursor positions above the old one's, and such a scan starts the segment again.

| Rejected | Why |
|---|---|
| Count the free slots in the alert | The records would still be lost |
| Free only the empty pages of slots | One live lock among 56 keeps a page |
| Compact in every sweep | It would cost every node pauses and proofs, for memory that new locks reuse anyway |

**Cost.** None below 84% of the limit. Above, a compaction pauses the node for the time of a copy of one segment, calculated as 40 ms with 40 million locks. Its locks need their proofs again, and standby copies read them again. A segment above 16 MiB is not compacted.

**Tests.** `TableBudgetDifferentialTest.slotsOfRemovedLocksDisplaceNoOlderRecord` fails without the fix. `RecordTableDifferentialTest` compacts during copies, but a mutant that keeps the old positions survived it, because a copy reads moved locks as changes.
`SegmentCompactionTest` interrupts checkpoints, and fails that mutant on 12 of 24 seeds. The case was not repeated on separate processes.
