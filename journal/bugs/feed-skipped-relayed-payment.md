# The acquirer's feed and the webhooks skipped a new merchant's relayed payment

**Found by** an independent tester (a model), on separate processes.

**How it showed.** The gateways lost the ledger during the batch in which a merchant was onboarded, and another node relayed its certificate.
The payment was confirmed, but no reader that followed its cursor got the event, and no webhook did.

**Cause.** A partition learns of a new merchant at the end of the batch. The feed waited at a payment to an unbound account only if a gateway had
submitted the certificate. Otherwise it dropped the event and moved the cursor.

**Fix.** For a recent payment to an account that it knows as unbound, a partition asks partition 0, which orders all bindings (`ledger.select_merchants`).
It then delivers or skips the event at once. Only without an answer does it wait, whoever the submitter is.

**First attempt.** Always waiting for the next batch. That lost no event, but any wallet could then delay the feeds and webhooks of all acquirers, with one payment to an unbound account in each batch.
Asking also ends the wait at each new merchant's first payment, which held all merchants' webhooks.

**Cost.** One call between ledger nodes for a page with such a payment. While partition 0 runs 0.5.0, the feed waits as in the first attempt.

**Tests.** `AcquirerFeedTest.deliversThePaymentOfAMerchantWhoseRegistrationHasNotArrived`, with a relayed certificate and without an answer, and `paymentToAnUnboundAccountDelaysNoEvent`.
