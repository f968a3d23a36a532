# A pending spend was charged beside another of its payment ID

**Found by** `RefusalFinalityTest`. A gateway logged a certificate, reached no peer and crashed. Its peers accepted another spend of that ID. After the restart both were charged.

**Cause.** The log does not say whether a peer has confirmed a record, so recovery submitted every one.

**Fix.** While it copies its peers' IDs, a starting gateway notes its own assignments that all peers contradict, and leaves those certificates out of recovered
bundles. Only a peer that had all members' IDs before it assigned any counts. A restored peer could otherwise contradict a payment that it had confirmed,
and an accepted payment would be lost. A first version filtered each submission in memory, and a tester undid that with a second restart. The record is now replaced in the log.

**Cost.** One flag in the answer of method 442. A gateway that starts without peers submits its recovered certificates after 3 s instead of 1 s.

**Still open.** If a peer is down then, or has started without this gateway, or if a gateway restarts before the record is replaced, the spend is submitted, and stays charged until its terminal's reversal. It cannot be told
from an accepted one without a second fsync before each acceptance.

**Tests.** `RefusalFinalityTest`; `PaymentIdRecoveryTest` for the restored peer.
