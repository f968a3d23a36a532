# A refund by payment ID selected a voided spend

**Found by** an independent tester (a model), by reading. One spend of a payment ID was voided and a second was accepted. While the second certificate was in an outbox, a lookup found the first, so a refund got a final refusal.

**Cause.** A lookup saw only the ledger.

**Fix.** If all spends that the ledger has for the ID are reversed, the gateway asks the acquirer's gateways. If a group has charged a further spend, the payment is not found yet, and a refund gets the retryable `not_settled`.

The first version took 300 ms of silence for the absence of a further spend. Another independent tester (a model) paused the two holders, and got the final refusal again. The reversed spend is now returned only if
a majority of each group knows of no other. Otherwise the lookup fails with the retryable `unavailable`.

**Cost.** Such a lookup makes one call to each gateway. It fails after at most 2 s while any group of the acquirer lacks a majority; a lookup by spend ID does not. Gateways that are not upgraded cannot be asked, and count as knowing of none
unless another member of their group knows one.

That outage cannot be avoided: a silent group that has accepted a further spend looks like one that has not.

**Tests.** The lookup tests of `AcceptedRetryTest`.
