# One merchant kept the reversals of others refused

**Found by** an independent tester (a model). After the list of voided spends had emptied, one merchant kept sending forged reversals, and eight others got `overloaded` for all 168 attempts in 20 s.

**Cause.** All limited merchants shared eight probes in 100 ms, in the order of arrival.

**Fix.** `ListingLimiter` hands the probes out in rounds. A merchant gets its share once in a round, and the next round starts after an interval in which no merchant has waited.

**Rejected.** A fixed rate for each merchant: with 4,000 of them, all probed at once and then none for 50 s. Letting the limit expire: each flood would then reach the ledger again, and a stale limit costs only one probe.

**Cost.** None measured; the number of probes is the same.

**Test.** `ListingLimiterTest`.
