# A final refusal needs a positive fact

**Problem.** At 5-of-7, a payment was certified by four honest operators and a liar. Its owner had a rival spend recorded at the other two. At a second gateway group, the
retry met three names: the two honest ones and the liar's. That is n-k+1, which made `conflict` final, and the payment then settled. An independent review found this with a model of
the rule. In the first group the fingerprint of the spend hid it.

It was one of a series. Each earlier fix tried to prove that a certificate is *absent*: from the ledger, from the outboxes of all gateways, from the outboxes of older gateways. Any of
those can be silent, so each fix added a case.

## The rule

| Option | Result |
|---|---|
| Keep n-k+1 names, and ask the other groups first | Rejected. A silent group again forces a choice between a wrong answer and none |
| Sign refusals | Rejected. A conviction of the liar does not stop the certificate from settling |
| k-1 names | Fails with two liars at 5-of-7, which the committee tolerates |
| Final if the ledger lacks the spend | Fails: the certificate can be in an outbox |
| Final within the accept margin | Fails for the same reason |
| Two ledger queries, the status and then the coins | Fails: a spend that settles in between looks consumed by a rival |
| **Bytes, a ledger record, the ID's decision, or k names or marks** | Chosen. `RefusalFactTest` has a test for each failure above |

`get_spend_verdicts` reads the status and the coins in one step of the ledger's loop, so the order cannot be wrong. The ledger verifies the signature, which the gateway did before; without
that, an acquirer could probe any lock with invented spends.

A round used to end at the first n-k+1 refusals, so it would never have seen k names. It now waits for the answers that are due, until the hedge delay. It asks no further operator for a name:
that operator might vote for the loser instead, and take the spare vote that the winner of a race needs. The cost is that a race at 5-of-7 is final only if the gateway happens to ask the winner's five voters, or once the ledger has the winner.
Until then it is `pending` with the reason `conflict`, which an SDK terminal shows as before.

A raw client pays for this: a tap whose coins three of seven operators hold for a spend that never settles stays `pending` until its reversal. That state equals the attack's, so no rule can tell them apart.

The first version accepted a paid spend only on its home's word. A review of the homes showed that the winner of a race becomes `contested` at the next hand-over, so its retry stayed `pending`
for the whole idempotency window. The ledger's record that a gateway submitted the certificate now stands in for the decision.

## Carrying the reason

The encoding of `submit_payments` is released, and clients of 0.4.0 fail on an unknown status.

| Option | Result |
|---|---|
| New versions of both submit methods | One round trip. But a new terminal could take no payment at a gateway of 0.4.0, only to show a better message |
| Repeat a pending payment with a new method | A second vote round, at the gateway that has just failed |
| Opt in for each connection | The HTTP relay shares connections between clients |
| **`get_pending_reasons` after a `PENDING`** | Chosen. One more round trip, only for pending outcomes with time left. Without it the outcome is the same `PENDING` |

A terminal of 0.4.0 sees such a race as a timeout, after up to three attempts, and follows the advice of gateways for 2 s. It reverses the tap as before.

A wallet's request for a certificate keeps its refusals. Wallets repeat a pending transfer and never release it, so `pending` would hold the coins of a split vote until the fallback time.
`reversal_key_unregistered` stays a retryable refusal if the ledger answers: it claims nothing final, and it is the message that a new merchant needs.

The first version dropped the shortcut for a reversal whose receipt the gateway remembers. In the simulated overload each stale request of a reversed tap then cost a ledger query, and
the success ratio after the overload fell to 0.988, below the test's 0.99. A remembered receipt is a ledger record, so the shortcut is back.

## Lookups by payment ID

A shopper settled one unit under the payment ID of a failed tap. The lookup preferred a spend that is not reversed, and showed a confirmed payment. Now several spends are ambiguous, reversed ones included.

That also ends the need to [ask every group](../bugs/refund-selects-voided-spend.md) before showing a voided spend. A refund by that ID can never succeed: either the spend stays the only one, or the ID becomes ambiguous.

A single spend can still be the shopper's own while the tap's is in an outbox, so the ID's home is asked. Failing whenever the home is silent would have tied all lookups and refunds to a gateway majority.
The ledger's log already says whether a gateway submitted a certificate, so `find_gateway_spends` decides in that case. Showing only such spends was rejected: a shopper can submit the
certificate of an accepted tap first, and the merchant could then not refund it by its ID.

At first a reversed spend was also shown without the home. A review restored the test that this had replaced: with the home's majority paused, the lookup showed the voided spend of an ID
whose second spend was accepted and still in an outbox. The two cases look the same from the ledger, so a voided spend now waits for its home.

Both terminals took `FAILED_PRECONDITION` for no answer when they looked for a successor of an undecided tap, and would have repeated that lookup for ever. It now counts as found.

## Not fixed

A tap that a terminal's crash left undecided still waits for the ledger's lookups. The [stored bytes equal those of a backup](../bugs/restored-terminal-reverses-taps.md) whose tap was accepted, and only
the ledger tells them apart. Reversing first and undoing that later would give the shopper the goods and the money.
