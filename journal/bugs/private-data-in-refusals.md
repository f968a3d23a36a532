# Private data reached former operators, other committees and strangers

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| An operator that had left still exported the ledger | Every committee that was ever registered granted access | A retired committee grants none once its last lock has expired, and its guarantors stop following it |
| An operator read the spent coins of another committee's lock | Access control checked the committee that the request named, and the lookup ignored it | A lock of another committee is not found |
| An unsigned vote request showed whether a lock had paid | `proof_required` and `invalid_lock_proof` depend on what the guarantor has seen, and came before the signature | The locks' terms and the owner's signature are checked first |
| A stranger bisected a lock's amount with refunds of invented spends | A refund or reversal carries no signature of the owner, and got `range_out_of_bounds` | Such a refund gets `not_settled`, and such a reversal is stored and gets `voided`, as inside the lock. Other inputs' refusals come first |

Answering `voided` without storing it was rejected: the spend's status and the payee's events would show the difference. A log of an earlier release may hold a refused reversal of this kind, so a new command,
`VoidOversizedSpend`, stores it.

The first fix also answered gateways in this way. A tester (a model) showed that the reversal of an oversized tap then never became final, because no guarantor can mark it. A gateway has checked the owner's
signature, so it gets `range_out_of_bounds` as before.

**Cost.** A vote request that lacks a needed proof has its signature verified before it is refused. A caller that knows a lock's ID can still learn that it exists.

**Tests.** `LockPrivacyTest`, `VotingTest.refusalOfAnUnsignedPaymentDoesNotShowWhetherItsLockHasPaid`.
