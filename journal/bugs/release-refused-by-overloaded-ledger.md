# A release that an overloaded ledger refused waited for silent operators

**Found by** `simulator/run network 7340233` on 0.3.0: a failed tap's money was not back 15 s after the faults.

**Cause.** About 900 reversals arrived at a ledger with a small queue, which refused half the submissions of releases with `OVERLOADED`.
`ReleaseRound` submitted again only with a further statement. Two colluders never sent one, so the round waited 3 s for them, and the
reversal then joined the contested ones, which are probed once a second.

**Fix.** The round repeats such a submission every 200 ms until its own deadline. Other changes had already altered this seed's trace, so the fix was
also applied to 0.3.0 and enabled only after the seed's last fault. The seed then passes.

**Cost.** An overloaded ledger gets up to 15 attempts for each submission of releases. The limit on open releases bounds them.

**Test.** `GatewayReleaseTest.releasesThatAnOverloadedLedgerRefusesAreRepeatedWithoutWaitingForSilentOperators`.
