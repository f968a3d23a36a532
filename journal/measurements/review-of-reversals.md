# Review of the reversal changes of 0.3.0

An independent reading of the acquirer rules, the reversal path, the outbox, the marks and the clients' repeatable calls, and of each
assertion that changed after 0.2.0.

## Faults

A test failed for each before its fix.

| Steps | Result | Fix |
|---|---|---|
| A terminal reverses a payment with a forged signature, without awaiting finality. The valid bytes then reach another group | Accepted, and the merchant has 0 | Verify the signature before every reversal |
| A merchant's reversal joins a wallet's completion while the marks are missing | The same gateway does not refuse the payment | The group records the reversal at the join |
| A spend of a closed lock's coins is reversed. The settled payment of those coins is retried | Guarantors name the zero ID as another spend. Without the ledger, that makes `conflict` final | The zero ID names no spend |

The first came from the assumption that the completion round's verification suffices. That round prevents the completion, but the ledger has
voided the spend by then, and guarantors cannot mark it. The tests had covered forgeries only with `awaitsFinality`.

Mixed-case keys in JSON broke released programs, and lowercase ones would have broken their `wallet send`.
[Self-checking keys](../decisions/key-checksums.md) serve both.

## Changed checks

| Change | Verdict |
|---|---|
| The network's floor applies only to new locks | Needed: an offline wallet cannot move its funds. The acquirer's floor is still tested |
| `lock_expired` and `insufficient_votes` are `pending` without the ledger | Needed. Another group may have accepted any payment, and only the ledger knows. A test asserts that no votes are requested |
| Outbox methods 414 and 415 are retired | Safe: they fail retryably, which holds up only a new disk. That had no test, and now has one |
| A gateway beside peers of the previous release takes payments | Deleted without need, and restored |
| Tests of methods 323 and 401 to 403, and of the fallbacks | Deleted with their code |
| Guarantors no longer keep the 16 newest settled records | Needed for [small locks](../decisions/small-and-closed-locks.md) |
| The throttle's test is deleted | `FlowControlTest` demands the same 90% of goodput at three times the capacity. Its control now collapses under overload, not after a pause |
| The simulated ledger stops lying before the liveness check; a wallet test drops one of three colluders' offsets | Both had exceeded the fault model. No safety check changed |
| The receipt monitor also learns reversals from the ledger's proofs | Equally strict: both come from the ledger |
| The audit in the system tests copies no wallet | Weaker than the script's default. [Split votes](audit-of-payment-rules.md) still fail it |

## Closed locks

Reading found no way to a second signature. A lock has one valid Merkle path, and so one number. A reused slot loses its cached number, the closed
set is checked in the same step as the record, and copies and checkpoints read that set last. A node of 0.2.0 rejects its page, and so cannot copy the shard.
The verification of a copy compares only the totals of records, so it would not detect a future fault that omits closed numbers.

## Left unchanged

*`send` without a request ID.* A repetition after `pending` and a second, equal transfer during an outage are the same sequence of calls. Programs of 0.2.0 were told not to
repeat the call, so merging the two would silently drop their second transfer.

*The size of the settlement package.* It grew from 1,839 to about 2,300 lines. A search found no unused method, and no duplicate beyond field assignments.
The growth is mostly the state machine, batching across requests and the lanes of retries.
