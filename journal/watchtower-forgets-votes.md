# A watchtower forgot its votes at a restart

**Found by** a model that compared the journal with the promises.

**Symptom.** After a restart of each watchtower, as in a rolling upgrade, a second vote yielded no evidence unless the first spend had settled.

**Cause.** The index was only in memory.

**Fix.** Each source's entries go to a log of their own, with the index's tick. The start replays the ticks, so it evicts as the earlier process did, and no source displaces another's entries on disk either.
No report waits for the log, and the node drops records rather than stop for it: the other watchtowers have the same votes.

**Cost.** About 200 bytes of writes for each spend, at most ten fsyncs a second for each source, and a start that reads the logs. A watchtower's disk now holds recent payments.

**Still open.** The index is bounded, so at the peak rate a vote leaves after about 17 s. Keeping each for a lock's 30 days would take 3 TB a day at 120,000 spends a second (calculated).
Two certificates are compared by the ledger at any age, so only an equivocation that paid nobody twice is missed. Evidence beyond 20,000 for one operator is dropped on purpose: it is convicted by the first.

**Tests.** `WatchtowerNodeTest.restartForgetsNoVoteOrStatement`; `busySourceForgetsNoUnsettledVote` is expected to fail.
