# The acquirer's feed and the webhooks skipped a new merchant's relayed payment

**Found by** an independent tester (a model), on separate processes.

**How it showed.** The gateways lost the ledger during the batch in which a merchant was onboarded, and another node relayed its certificate.
The payment was confirmed, but no reader that followed its cursor got the event, and no webhook did.

**Cause.** A partition learns of a new merchant at the end of the batch. The feed waited at a payment to an unbound account only if a gateway had
submitted the certificate. Otherwise it dropped the event and moved the cursor.

**Fix.** It waits whoever the submitter is.

**Rejected.** Asking partition 0 for the binding, so that only payments of real merchants delay the feed. Anyone can bind a fresh account to an
acquirer, so that would not remove the cost below, and it adds a call to each page.

**Cost.** A payment to an account that is no merchant, whose owner submits the certificate itself, delays that partition's part of the acquirers' feeds and of the
webhooks until the next batch is sealed. The delay does not add up, and no SDK makes such a payment. A merchant's own `GET /v1/events` does not wait.

**Test.** `AcquirerFeedTest.waitsAtThePaymentOfAMerchantWhoseRegistrationHasNotArrived`, with a relayed certificate.
