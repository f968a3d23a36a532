# Another acquirer made a gateway accept a double spend

**Found by** an independent tester (a model). At 3-of-5, a shopper certified coins twice with a convicted operator's vote. A second acquirer submitted the losing certificate, and the merchant's own gateways then answered
`accepted` without any quorum. The merchant got only the bond.

**Cause.** The ledger recorded that *some* acquirer had submitted a certificate. A gateway takes such a claim for the retry of a payment that it has accepted. The same mark gives a claim the first rank, and lets a spend stand for its payment ID.

**Fix.** The primary withholds the mark from a bundle that pays a merchant of another acquirer. For an endorsement, that follows from the reversal key. A TLS certificate names no acquirer, so the primary remembers which organizations have
proven each reversal key in their polls of the voided spends. The decision precedes the log, so no format or rule of the replay changes.

**Rejected.** Marking only endorsed bundles costs a signature for each bundle, or leaves ordinary payments without the mark, which lookups need.

**What remains.** Two short windows: from a primary's start until a gateway of the merchant has polled, and the batch in which a new merchant registers, while other partitions lack its binding.

**Test.** `ClaimTest.claimRanksFirstOnlyThroughTheAcquirerOfItsMerchant`.
