# A deferred tap with partial votes paid nobody for 30 days

**Found by** an independent tester (a model).

**How it showed.** At 3-of-4, a gate tried a collection while two operators were down, and went offline again. After the consent the wallet ordered a release. Two operators named the spend and two the release, so
the tap stayed blocked and the coins `unsettled` until the fallback time.

**Cause.** A release needs the spend voided, and no terminal ever reversed a deferred tap.

**Fix.** After a conflict without a proof, the gateway checks that ledger time has passed the consent, that more than n-k operators name a release or another spend, and that the ledger has not decided the spend.
It then answers `pending` with `hold_expired`. The terminal logs a reversal and reports the tap as lost.

**Rejected.**

- A reversal by the gateway, which would need no upgraded terminal. Its request can be a delayed copy of one that another gateway has answered as collected, and one lying operator would then undo an accepted payment.
- A terminal that reverses any conflict after the consent. A refusal without a name may be the coalesced record of this very spend.
- The answer `lost`, which is false for a terminal that does not reverse. A new code or status fails the whole batch in a terminal of 0.5.0, so the answer reuses a code that no deferred tap could get.

**Cost.** One more round of votes and two ledger queries for each repetition of such a tap. The merchant still loses the fare, because the outage has outlasted the consent. Taps with a proof against their owner stay blocked.

**Tests.** `DeferredTapRecoveryTest`, `DeferredCollectionTest`, `OfflineTerminalTest`, `deferred-terminal.test.ts`.
