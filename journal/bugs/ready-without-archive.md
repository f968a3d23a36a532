# A ledger node was ready without its history

**Found by** an independent tester (a model).

**Symptom.** A new machine that started before its archive was mounted became ready. The runbook's next step, replacing the peer, then destroyed the only copy of the old log.

**Cause.** While the archive was absent, the search for missing files skipped everything that belongs there, and then reported the history as complete. It also skipped archived log files whose segments
were still held, so an emptied archive kept a gap.

**Fix.** The search covers every file, and runs again whenever the archive appears or disappears. A file that it cannot see makes the node incomplete.

**Cost.** A running node whose archive disappears is no longer ready, because it cannot tell an unmounted volume from a lost one. It keeps serving. A primary with a new disk takes no snapshot from such a
mirror, so it waits for that archive.

**Tests.** `ArchiveAndRepairTest.replacedNodeIsNotReadyWhileItsArchiveIsAbsent`. `failingArchiveIsReportedAndNothingIsDeleted` had required the wrong answer, and now requires the right one.
