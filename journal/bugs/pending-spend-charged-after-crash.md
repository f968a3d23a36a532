# A pending spend was charged beside another of its payment ID

**Found by** `RefusalFinalityTest`. A gateway logged a certificate, reached no peer and crashed. Its peers accepted another spend of that ID. After the restart both were charged.

**Cause.** The log does not say whether a peer has confirmed a record, so recovery submitted every one.

**Fix.** While it copies its peers' IDs, a starting gateway notes its own assignments that all peers contradict, and leaves those certificates out of recovered
bundles. Only a peer that had all members' IDs before it assigned any counts. A restored peer could otherwise contradict a payment that it had confirmed,
and an accepted payment would be lost. A first version filtered each submission in memory, and a tester undid that with a second restart. The record is now replaced in the log.

**Cost.** One flag in the answer of method 442. A gateway that starts without peers submits its recovered certificates after 3 s instead of 1 s.

**With one peer.** One peer's assignment is no majority, but its word that the other spend became durable on two members is. The accepting gateway now adds that *confirmation* to a third table,
which is streamed and copied like the others. It confirms only an ID that was unused in a complete table, and none beside a peer of 0.2.0: otherwise the dropped spend might have been accepted too.
Holding the contradicted certificate until the third gateway returns was rejected, because it may be an accepted payment whose only other copy is lost.
The table costs up to 24 MB, and 16 bytes a payment to each peer.

**Still open.** Confirmations are not on disk. If the only running peer has none, the spend is submitted, and stays charged until its terminal's reversal. Some such case is inherent: a peer that has only
acknowledged the other spend cannot know whether the stopped gateway kept that assignment, or lost it in a crash and then confirmed this one.

**Tests.** `RefusalFinalityTest`; `PaymentIdRecoveryTest` for the restored peer.
