# A refused payout or refund was paid later

**Found by** an independent tester (a model).

**Symptom.** A payout or late refund timed out at a paused gateway, and got the final `insufficient_funds` at another. The merchant added funds and paid under a new ID; the first gateway resumed and paid again.
Anyone who had seen the body of a payout that got `payout_id_reused` could send its transfers to the ledger.

**Cause.** Only the gateway checked a payout's balance and list, and it stored no refusal. The ledger stored the refusal of a debit, but of no other operation.

**Fix.** A refusal that a client may take as final is committed before it is sent (`FinalRefusals`).

- A gateway stores a payout's refusal in the note that would have held its digest. The first text of a note stays, so concurrent copies agree.
- The ledger runs a new transfer with the nonce of such a note only in a submission whose transfers have that digest. This also covers the notes that 0.3.0 stored.
- A payout with an invalid ID or row stores a second kind of note, which holds its transfers back until a corrected list with that ID is accepted. A tester (a model) found that the first fix had missed this.
  A body whose `payout_id` cannot be parsed at all stores nothing.
- The command `RecordRefusals` stores the refusals of refunds, of the issuer's operations and of changes of a reversal key.

Both rules apply outside the commands of earlier releases, and no batch holds a refusal, so old logs replay unchanged and there is no new rules version.

**Rejected.** Calling `insufficient_funds` retryable keeps "add funds and repeat it", but a merchant that corrects or abandons the request could never cancel its signed copy. Dropping requests whose client has
disconnected only narrows the race.

**Cost.** After `insufficient_funds`, a payout or refund needs a new ID. Each transfer and refund makes one more index lookup. A primary of 0.3.0 cannot read a log with the new command, and the guarantee holds
once the ledger and the answering gateway are upgraded.

**Tests.** `FinalRefusalTest`, `LedgerReversalTest.lateRefundNeedsTheAvailableBalance`, `BackOfficeTest.payoutPaysOnceAndOnlyWhatTheMerchantSigned`.

## Why each final refusal is final

| Ledger outcome | The request can never succeed, because |
|---|---|
| `invalid_signature`, `invalid_evidence`, `wrong_partition` | They depend on its bytes and on the genesis layout alone |
| `insufficient_votes` | A committee's members and threshold never change. The same spend with more votes is another request |
| `lock_mismatch`, `range_out_of_bounds` | A lock's ID covers its terms and amount |
| `lock_reclaimed` | A closed lock never opens or gains a spend |
| `irreversible` | The payee is part of the spend, and a certificate is never removed |
| `refund_id_reused` | The first refund is stored |
| `insufficient_funds`, `limit_exceeded`, `invalid_terms`, `bond_frozen` | It is stored |
| `already_registered` | It is stored. A note's first text stays, and an operator's name that the network file has stays there |
| `unknown_operator`, `unknown_committee`, `unauthorized`, for a debit, the issuer's operations and changes of a reversal key | It is stored, unless the signer is not the issuer, whose key is fixed at genesis |
| `unauthorized` for a reclaim | A lock's ID covers its owner |

Not final, and repeated by their senders: `unknown_lock`, `not_settled`, `unauthorized` for a reversal, refund or note, `unknown_committee` for a certificate or release, and `unknown_operator` for evidence.
A network that still runs rules version 1 or 2 refuses the operations of later versions without storing that.

| HTTP code | Route | The request can never succeed, because |
|---|---|---|
| `invalid_parameter`, `malformed_request`, `body_too_large`, `merchant_key_required` | Both | They depend on its bytes alone |
| `unauthenticated` | Both | A key is invalid or revoked. It says nothing about a copy that was sent while the key was valid |
| `insufficient_funds`, `payout_id_reused` | Payouts | The note is stored, and the ledger enforces it |
| The transfer status `insufficient_funds` | Payouts | The ledger has stored it |
| `insufficient_funds`, `refund_limit_exceeded`, `refund_id_reused`, `lock_mismatch`, `range_out_of_bounds` | Refunds | As above. A voided payment also gets `refund_limit_exceeded`, and never pays |
| `unknown_lock` | Refunds | A payment is accepted only with the ledger's proof of its locks, so this `id` names no payment |
| `payment_id_ambiguous` | Refunds | Both payments stay on the ledger |

`payment_not_found` concerns the payment's way to the ledger, which the gateways' entries cover.

**Still open.** A later tester (a model) sent the valid rows of an invalid payout as its correction, which needs only the API key. Using up the ID at a 400 would close that, but would refuse a merchant's real correction.
