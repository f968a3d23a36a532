# An accepted or valid payment got a final refusal

**Found by** independent testers (models), except for the last two rows, which came from listing [every final refusal](refused-spend-settles.md).

| How it showed | Cause | Fix |
|---|---|---|
| `wrong_payment_id` for 38 of 90 winners of a race | The third gateway had assigned the loser, and refused alone | It asks its peers, and adopts the majority |
| `lock_expired` for 9 of 10 accepted transfers | A gateway knew only its own backlog, and transfers had no fingerprint | Transfers have one. All but one member of each of the acquirer's groups must rule the certificate out, and then the ledger again |
| `invalid_signature` from two lying operators | Their code was passed on | A code that the gateway has disproved itself counts as `unavailable` |
| `unknown_committee` after a pause | The last poll counted as current, however old | A query that is sent after the request decides |
| `payment_not_found` for the refund of a payment that was still in an outbox | A refund by ID answered as a lookup does | The retryable `not_settled`, as for a refund by `id` |
| `reversed`, for a reversal that the ledger never got | The submission counted as the record | `PENDING` until there is a receipt |
| `lock_expired` shortly before an acceptance | The upper bound on ledger time can fall again | `PENDING` until a signed time proves it |

**Cost.** Method 443. A refusal that names no rival spend takes a round among the gateways and a second ledger query. It is `PENDING` while a whole group
of the acquirer is down, or has two members that are not upgraded.

**Tests.** `RefusalFinalityTest`, `TimeBoundTest`, `HttpApiTest`.
