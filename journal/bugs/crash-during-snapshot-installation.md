# A voter that crashed while it installed a snapshot appended nothing

**Found by** an independent tester (a model), on real processes.

**Symptom.** A voter of the shard map was killed after it had stored the leader's snapshot. It started and was ready, but failed every append until its next restart.

**Cause.** Its open segment ended before the snapshot. As it opens such a log, Ratis purges only the closed segments, so the next entry left a gap.

**Fix.** Before Ratis opens the log, the state machine deletes an open segment that ends before the loaded snapshot. The snapshot covers all its entries.

**Rejected.** Ratis's `onSnapshotInstalled` after the start clears the writer's queue, which may still hold the purge of the closed segments.

**Cost.** A start reads the open segment twice.

**Test.** `RaftRegisterTest.appendsAfterACrashDuringTheInstallationOfASnapshot`.
