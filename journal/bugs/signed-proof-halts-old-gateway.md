# A tap halted a gateway of 0.2.0

**Found by** an independent tester (a model). In a rolling upgrade, an old gateway took over the reversal of a payment with a signed lock proof, and
exited at every start.

**Cause.** 0.3.0 wrote a new kind of proof into version 1 of the completion entry.

**Fix.** An entry omits such proofs, and whoever completes the spend fetches them from the ledger, up to 256 in a query. A new version of the entry would
halt the old peer in the same way.

**Cost.** One more ledger round trip for such a completion, and a signature there for each lock.

**Test.** `CompletionFormatTest`.
