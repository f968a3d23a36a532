# A gate deferred coins that it had seen

**Found by** an independent tester (a model) for an aborted tap, and by a model that read the code for a restart.

**How it showed.** On separate processes, gates of both SDKs accepted an online tap, were killed, and then deferred the same coins. A Java gate also deferred the coins of a tap that it had aborted.

**Cause.** The coins were only in memory, and were noted with a tap's outcome, which `abort` bypasses.

**Fix.** A terminal with limits notes a valid payment's coins when it is submitted, and stores them before it sends the tap. Java adds `SEEN` records to its log of deferred taps, and repeats them after each checkpoint.
TypeScript writes one entry for each lock in the batch of the intent.

**Rejected.** Storing the policy, so that a gate that restarts offline could defer. After a power loss only the wall clock tells the time, and a slow one would accept a consent that has ended.

**Cost.** A terminal with limits validates every online payment, and no longer only the failed ones. In Java each online tap has a second `fsync`, concurrent with that of its intent. Release 0.5.0 cannot open a Java log with the new record.

**Tests.** `SeenCoinsDifferentialTest`, `OfflineTerminalTest`, `deferred-terminal.test.ts`.
