# A gateway dropped a release while one operator restarted

**Found by** an independent tester (a model). At 3-of-5, a failed tap had lost a part of its coins to another spend. One operator was down for 10 s, and the rest never returned without the wallet.

**Cause.** The release ended as `held` once k statements did not suffice, although the missing one would have. `held` ends a reversal.

**Fix.** For a reversal, the outcome is `unavailable` while any operator has failed retryably, so it stays queued. The exception is a range for which more than n-k operators name one other spend.

**Cost.** A reversal whose coins are partly held can stay in the outbox until all operators answer or its lock closes.

**Test.** `PartialReleaseTest`.
