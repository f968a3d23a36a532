# A failed tap whose coins were released had no `returned` event

**Found by** an independent tester (a model).

**Symptom.** The shopper had the money back, but the merchant's events ended with `reversed`.

**Cause.** The event stood for the voided spend's certificate. A release names coins and no payment, and then no certificate comes.

**Fix.** Under rules version 4, the history lists each tap that is voided without a certificate, by its ID and by its locks. After a reversal or a release, and before its receipt, the primary looks for
such taps whose coins are all released, and logs a command that adds their events. Its block has no batch entry, so headers and exports are unchanged. If a certificate still arrives, the feed and the payment's lookup omit its second event. The lookup at first did not, which an independent tester (a model) found.

**Rejected.** A batch entry would stop the auditors of earlier releases at an unknown tag. A list in memory would miss a release that follows a restart.

**Cost.** About 300 B of history and two keys for each voided tap (calculated), and a new log command. A release reads its lock's 32 newest voided taps. If those do not cover its coins, the locks of its submission share 8,192 more.

**Not covered.** Taps that were voided before the upgrade. A tap that no operator has seen, if 256 to 8,192 later taps of its lock are voided before its release, or if 32 later ones cover its coins: the search is bounded, because it delays the partition's other submissions.

**The first bound was too low.** The search ended after 32 taps. An independent tester (a model) reversed 60 taps of one lock after a ledger outage, and got 32 events.

**Tests.** `LedgerReleaseTest.releasedTapHasOneReturnedEvent` and `eachOfManyUnnamedTapsHasAReturnedEvent`, `WalletDelayedReturnTest`. `tapBehindManyLaterTapsOfItsCoinsHasAReturnedEvent` is expected to fail.

## The event reveals a release

**Found by** a reading of the code (a model). A reversal carries no signature of the owner. So a payee that knows a lock's ID can reverse a spend of any range that it has invented, and learns from a `returned` event
that those coins were released. It learns nothing about the spends that caused the release.

**What cannot hold.** A real tap that no statement names reaches the ledger as the same operation and the same statements, and must get its event. Telling them apart needs a new operation with the owner's signature, which was not built.

**Test.** `LedgerReleaseTest.reversalOfASpendThatItsOwnerHasNotSignedRevealsNoRelease`, expected to fail.

## Both are fixed in 0.5.0

A reversal now carries the owner's signature, and [a list](../decisions/returns-through-any-gateway.md) replaces the search. Both tests pass.

## The upgrade lost events

**Found by** an independent tester (a model): 3 of 214,258 checks in an upgrade under load.

**Cause.** 0.4.0 gives these taps their event. The list that replaced its search starts with rules version 5, so an upgraded primary found no tap that was voided earlier, unless a statement named it.

**Fix.** A ledger that began before version 5 still runs the search over those taps. Their index was still written, and the event is a logged command, so every replay is unchanged. It costs such a ledger one history lookup for each released lock.

**What remains of 0.4.0,** only for taps that were voided before version 5: the search's bound, and the event of an invented spend. The index does not record who reversed a tap, and cannot gain that without changing a replay.

**Test.** `ActivationTest.tapThatWasVoidedUnderVersion4HasAReturnedEvent`.
