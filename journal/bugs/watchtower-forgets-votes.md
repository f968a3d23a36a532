# A watchtower forgot its votes at a restart

**Found by** a model that compared the journal with the promises.

**Symptom.** After a restart of each watchtower, as in a rolling upgrade, a second vote yielded no evidence unless the first spend had settled.

**Cause.** The index was only in memory.

**Fix.** Each source's entries go to a log of their own, with the index's tick. The start replays the ticks, so it evicts as the earlier process did, and no source displaces another's entries on disk either.
No report waits for the log, and the node drops records rather than stop for it: the other watchtowers have the same votes.

**Cost.** About 200 bytes of writes for each spend, at most ten fsyncs a second for each source, and a start that reads the logs. A watchtower's disk now holds recent payments.

**Test.** `WatchtowerNodeTest.restartForgetsNoVoteOrStatement`.

## Votes that newer reports displaced

At the peak rate a vote left the index after about 17 s. Keeping each for a lock's 30 days would take 3 TB a day at 120,000 spends a second (calculated).

**A spend without a certificate** then yielded no evidence, because the ledger never sees its votes. The index now marks such spends until their own source reports a quorum. When their bundle is displaced, one worker verifies
and re-encodes their votes, and indexes them in an eighth of the acquirer's share, with a log of its own. Asking the ledger which spends have settled was rejected: it is a query for each spend, and fails in an outage.
Tests: `busySourceForgetsNoUnsettledVote`, `surplusVotesAndRestartsDisplaceNoUncertifiedVote`.

**A settled spend** needed its ledger primary. After 1 s without an answer, the watchtower now also asks the mirror. That has no state, so it streams its snapshot for the locks' cursors, follows them into the history, and
scans the log after the snapshot. It does so only while the primary is silent, for 64 spends at a time. Tests: `mirrorIsAskedWhileThePrimaryIsDownOrSilent`, `MirrorConflictTest`.

**Cost.** An acquirer's other votes have an eighth less memory.

**Still open.**

- The second share is bounded too, at about 100,000 uncertified spends (calculated), and an owner can cause that many.
- A surplus vote, which is in no certificate of its settled spend, leaves as before. There are as many of those as spends.
- The mirror's scan grows with the snapshot. It was measured only on a small ledger, and will miss the 5 s with many millions of locks or a long queue of conflicts. [An index replaced it](../decisions/comparing-votes-with-the-ledger.md).

Evidence beyond 20,000 for one operator is dropped on purpose: it is convicted by the first.
