# Two gateways needed the ledger for every payment

**Found by** an independent tester (a model). One gateway was down, and the other two restarted and took payments. When a ledger partition stopped
later, both refused all 20 payments and still reported ready.

**Cause.** Since [the fix of the double charge](payment-id-charged-twice.md), such gateways looked each payment ID up on the ledger until the third returned.

**Fix.** They read the newest 505,000 IDs from the merchants' feeds once, in the background (`SettledPaymentIds`). Only a payment whose ID is in that set, or
whose merchant has not been read, still needs a lookup. The set assigns nothing, so old IDs cannot displace recent ones. It is read again when a peer restarts after an isolation.
Until the first read has ended, a gateway whose lookups fail is not ready.

## What cannot hold

Gateways A and B run, C is down, and A has been without peers for a while, as it is during any restart of B. Compare two histories:

1. Nothing happened in that time.
2. B and C accepted a payment, which has not reached the ledger. Both stopped, and B's disk was replaced or rolled back.

The second is within the fault model, and the acceptance is required, because any two gateways must accept while the ledger and the watchtowers are down. A and B have
the same disks and get the same messages in both, and guarantors keep no payment IDs. So either they refuse in the first history or they accept an ID twice in the second. Only a further durable
witness of every acceptance, such as the guarantors, would end that.

| B starts with | Choice |
|---|---|
| A new disk | It knows that it has lost data, so it refuses and is not ready until C is back. `OutboxRebuildTest` asserts that, where it once asserted an acceptance |
| A used disk, and the ledger is down | It refuses and is not ready, because every ID since a backup could be missing |
| A used disk, and the ledger answers | It accepts. Only IDs that are unsettled in C's outbox can be missing, and only after a restore. Refusing would stop every group that restarts without one machine |

Letting a new disk trust a peer that has never been isolated was tried, and accepted an ID twice: that peer lacks the last 100 ms (`PaymentIdRecoveryTest.emptyDiskDoesNotTrustARunningPeerThatMissedTheLastPayment`).
It would not help either, because replacing a disk takes over a second, which isolates the peer.

Convictions have the same two histories, with a conviction in place of the payment. Letting the ledger and one watchtower of each group stand in for the stopped gateway was tried, with gateways submitting their convictions to every watchtower.
A restored gateway then counted a convicted vote if the ledger and that watchtower had missed the evidence (`GroupStateTest.oldDiskCountsNoVoteWhoseConvictionOnlyAStoppedWatchtowerHolds`). A conviction takes effect from one
watchtower's feed, so only all of them together rule it out. Both attempts were undone.

Letting the last active pair exclude the third member was considered. It only moves the refusal to the case in which C returns and A stops.

**Cost.** About ten feed calls for each merchant and partition, one merchant at a time, and 8 to 16 MB for each group of the acquirer. The time was not measured with many merchants.
With several groups the set holds the acquirer's newest IDs, so a group with most of the traffic gets fewer than 500,000 of its own.

**Tests.** `PaymentIdRecoveryTest`, `SettledPaymentIdsTest`.
