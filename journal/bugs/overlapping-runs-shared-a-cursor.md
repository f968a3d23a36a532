# Two runs of `bank redemptions` put one redemption into two payout files

**Found by** an independent tester (a model). A scheduled run waited for a paused ledger, and the next one started. Both read the same cursor and exited with 0.

**Cause.** Nothing locked the cursor file. `merchant events` and `acquirer events` had the same gap.

**Fix.** These commands take the lock that repeated commands already use, in the cursor's directory, and a second run exits with 3. A lock on the cursor file itself would not last, because each write replaces it.

**Cost.** An empty `.retry.lock` beside the cursor file.

**Test.** `CursorFileTest`.
