# A deferred tap with a hold's ID was collected, and expired unpaid

**Found by** an independent tester (a model).

**How it showed.** A terminal without an SDK deferred a tap whose payment ID named a hold. The gateway answered `collected`, the terminal deleted the tap, and the hold expired.

**Cause.** The collection lacked the check of `/v1/payments`.

**Fix.** The gateway answers `lost` with `wrong_payment_id`, and asks for no vote.

**Rejected.** Capturing the whole amount before `collected`: a second ledger round with its own failures, for a terminal that breaks the manual's rule.

**Cost.** None. **Test.** `DeferredCollectionTest`.
