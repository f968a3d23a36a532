# A refund by payment ID selected a voided spend

**Found by** an independent tester (a model), by reading. One spend of a payment ID was voided and a second was accepted. While the second certificate was in an outbox, a lookup found the first, so a refund got a final refusal.

**Cause.** A lookup saw only the ledger.

**Fix.** If all spends that the ledger has for the ID are reversed, the gateway asks the acquirer's gateways. If a group has charged a further spend, the payment is not found yet, and a refund gets the retryable `not_settled`.

**Cost.** Such a lookup makes one call to each gateway, and waits at most 300 ms. It cannot tell a group that does not answer from one without a further spend, and then returns the reversed one.

**Test.** `AcceptedRetryTest.lookupSelectsNoVoidedSpendWhileTheAcceptedOneIsInAnOutbox`.
