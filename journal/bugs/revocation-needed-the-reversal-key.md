# A terminal could not be revoked while the reversal key was

**Found by** an independent tester (a model), on separate processes.

**How it showed.** After `merchant revoke-reversal-key`, the revocation of a stolen terminal got the final `unknown_merchant`, if the API had not named its merchant before.
Without the ledger, it got status 503 for a merchant that the gateway did not know.

**Cause.** The gateway compared the account's reversal key with its own, and the ledger shows none during a revocation.

**Fix.** An account counts as unbound only if it looks so before and after its own partition has shown the gateway's key as current. Without such an answer a revocation
applies, and any other change gets status 503.

**Rejected.** Never asking the ledger: a mistyped key would report success and leave the stolen one valid. Marking such a merchant as unverified, and checking it at its next change:
one typing error would then make every import of an export fail.

**Cost.** A mistyped key during such an outage gets status 200 and stays in the list. Two more ledger calls before an `unknown_merchant`.

**Test.** `AcquirerApiTest.revocationOfAnUnknownMerchantsKeyNeedsNoLedger`, and `RequestIdTest.revocationNeedsNoReversalKey`.
