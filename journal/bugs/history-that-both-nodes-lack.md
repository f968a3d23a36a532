# Derived history that both nodes lacked returned only at a restart

**Found by** a model that compared the journal with the promises, and by seed 7341080 of the whole-network simulation.

**Symptom.** One flipped bit in history that the mirror had not copied yet made the queries for it fail, and kept the mirror from copying any later snapshot, until somebody restarted the primary.

**Cause.** Only the start could derive history, and it did so by replacing the state.

**Fix.** A read that fails on both nodes starts `GapRepairer`. A second state machine replays the log on another thread, from the mirror's snapshot or from genesis, up to the primary's position.
It compares what it derives with every readable byte, and stages the rest in temporary files. Those are installed only if nothing differed and both streams have the expected size.
Pointers stay valid, so the serving state, the index and the mirror need no change. An exception in the replay halts nothing.

**Rejected.** A restart by the node itself stalls the partition for a replay from genesis. A new lineage in the background needs a second index, room for the whole history in the data directory,
and a switch of every pointer that a running query holds.

**Cost.** During a repair, one thread and a second copy of the live state. No format changed.

**What still needs a restart.** A heap without room for that copy, because exhausting it would halt the primary. And a replay from genesis over history that was converted from 0.2.0 or earlier:
those releases wrote other bytes, so the comparison refuses it. Damage after the mirror's snapshot, the only case that one fault causes, does not replay that part.

**Tests.** `ArchiveAndRepairTest`, and `AcquirerActivationTest.gapInConvertedHistoryIsLeftToARestart` for the comparison.

**Two absent archives** do not make the primary derive the whole history into its data directory: the old log is in the archives too, so the replay fails at its first record.
A log that is still wholly local is short, and a repair stops once `disk_space` is `reserved`. Test: `absenceOfBothArchivesAddsNoOldHistoryToTheDataDirectory`.
