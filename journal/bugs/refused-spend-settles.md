# A refused spend was settled

**Found by** independent testers (models). In a ledger outage, up to 22 of 90 spends that had lost a race for a payment ID were paid. So were
up to 27 of 600 taps that were refused as `reversed`.

**Cause.** The creator of a record checked the ID last, when a peer already held the copy, and only the creator logged the discard.
A reversal refused an attempt whose certificate stayed in the outbox.

**Fix.** An attempt whose certificate any outbox may hold is `PENDING`. The creator now assigns the ID first, so a peer stores only a spend that has a
majority, and after one contradiction the record goes to the other peer. A race has exactly one winner, and no copy of the loser. Logging
the discard on the peers was rejected: a peer can take its copy over before the discard arrives.

A second tester found that a record which no peer had answered was still submitted, although another spend could take its ID. It is now discarded too.

**Cost.** Some refusals are now `PENDING`; a terminal reverses both. A backup of the creator's disk from the milliseconds between a record and its discard would still submit it.

**Test.** `RefusalFinalityTest`.

## Every final refusal of a gateway

| Payment refusal | Why the same request never succeeds |
|---|---|
| `invalid_signature`, `invalid_lock_proof`, `lock_mismatch`, `range_out_of_bounds`, `wrong_payee`, `wrong_amount`, `wrong_payment_id` for another terminal | The gateway computes it from the request's bytes. Such a code from an operator counts as `unavailable` |
| `unauthenticated` | It follows from the credential and its revocation count, which only grows. It says nothing about the spend, so a terminal keeps its reversal |
| `wrong_payment_id` for a used ID | Two of three gateways have durably assigned it to another spend. This holds [while the group remembers it](payment-id-charged-twice.md) |
| `reversed` | The ledger holds the reversal, or more than n-k operators have marked it, which takes the ledger's proof |
| `unknown_committee` | Partition 0 lacked the committee after the request arrived, so the request holds no valid lock proof |
| `conflict` | Records that rule a quorum out are permanent. Either more than n-k name another spend, or neither the ledger nor any outbox of the acquirer has this one |
| `lock_expired` | The ledger has signed a time within the accept margin, or more than n-k operators say so; and the same check |
| `insufficient_votes` | Convictions only grow; and the same check. Only the acquirer's own change of its floor or its extra votes ends it |

Operators that lie can cause `conflict` for a payment that was never accepted, and vote later. Its terminal has reversed it by then.
A wallet that asks for the certificate gets the last three codes without the check, and follows the ledger itself.

| Reversal or completion refusal | Why |
|---|---|
| `wrong_payment_id`, `wrong_payee`, `invalid_signature`, `unauthenticated` | As above |
| `lock_mismatch`, `range_out_of_bounds`, `lock_expired` | The ledger's decision on an immutable or reclaimed lock |
| `unknown_lock`, `unknown_committee` | The ledger's decision. It has proved no such lock, so no gateway can have accepted the spend |

The refusals of refunds are the ledger's decisions, which the gateway passes on.
