# One owner halted the ledger's primary, and its replacement

**Found by** an independent tester (a model).

**Symptom.** A valid submission stopped a primary whose archive was absent. If the primary had logged it and then lost its disk, the replacement stopped in its replay, at every start.

**Cause.** A command could not be interrupted, so `Prefetcher` had to foresee all its lookups. Earlier items of a command change what later ones read, and the prefetcher missed some cases: a lock
created in the same submission, overlaps whose order a split leaf changes, and the switch to rules version 2. Such a lookup read the local disk, and threw if only the peer had the data.

**Fix.** Each item of a command makes its lookups before its first change, in the code that applies it. Missing history therefore interrupts a command only between items (`CommandProgress`), and the
prefetcher only saves time.

- A replay fetches or waits, and continues with the same item, so it derives the same bytes.
- A serving primary logs the applied items as a command of their own, fetches, and runs the whole submission again. Items are idempotent, and no query sees state that is not logged.
- The switch to rules version 2 scans the old batches before it changes anything, and resumes the scan after a wait.

A lookup that is first made after an item's first change, and that the node cannot read, remains a broken invariant. To check for those, the ledger's tests ran once with the prefetcher off and every such
lookup throwing: none occurred.

**Rejected.** More cases in the prefetcher leave the next one open. Suspending a command on a thread of its own costs two context switches a command. Reloading the snapshot after a miss lets one owner
stall a partition for seconds at a time.

**Cost.** A certificate's spend tree is visited twice in memory. While a node lacks history, an interrupted bundle is logged once for each interruption. No format changed.

**Tests.** `MissingHistoryTest`, `ActivationTest.newRulesStartWhileOnlyTheMirrorsHaveTheOldBatches`.
