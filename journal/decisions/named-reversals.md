# A reversal names its tap

## Problem

`POST /v1/reversals` took only the wallet's bytes, and the guide told a terminal to post whatever it had not accepted. A shopper
paid 4,000, showed the same bytes at a new tap, and the terminal undid the first purchase. The two SDKs were not affected: both compare the
`paymentId` before they store an intent, so a replay never becomes a reversal.

## Options

| Option | Result |
|---|---|
| Tell terminals not to reverse after `wrong_payment_id` | The shopper only has to make the submission time out |
| Verify the owner's signature | Stops the variant with a public spend, and not the shopper's own replay |
| Refuse to reverse a payment that the gateway has accepted | An acceptance whose answer was lost must be reversed |
| Require the terminal's own `payment_id` | Chosen. It is the one value of a tap that the shopper does not choose |

## Terminals that are not upgraded

An HTTP request without `payment_id` cannot be told from the attack, so it reverses nothing. Its error is retryable, because the
old guide dropped a reversal at any other error, which would charge a shopper for a failed tap. The status is 409 and not 503, so that
generic retry layers show the error instead of hiding it.

Binary method 401 stays served. Refusing it would leave every failed tap of the released SDKs charged, to protect only a client that ignores
the first step of the released protocol page. `require_named_reversals` refuses it, retryably. Method 401 does not await finality either: its callers
never resubmit, and waiting would hold their intents for as long as a committee has no quorum.

## What else the walk through the guide found

| Step of the old guide | Use by a cheating shopper, or loss | Now |
|---|---|---|
| Nothing said that an ID takes one payment | Show the spend with a bad proof, then the valid one. The queued reversal of the first undoes the second | One payment per ID; a final reversal also makes gateways refuse the spend |
| "On a 200, release the goods" | A batch answers 200 for refused items | The item's own answer counts |
| "Until an error that is not retryable" | A released gateway rejects the new field with a 400, so an upgraded terminal would drop its reversal during a rolling upgrade | The guide lists the answers that end a reversal |

## Paid and owed

A ledger decision says that a refund is recorded, not that it is funded. The gateway therefore reads the spend's details after each
decision that orders a repayment, one query per batch, and says `refunded` only if nothing is owed. Voided reversals need no query.
A released ledger or gateway cannot tell, so its refunds are reported as owed. Reporting them as refunded would have kept the old answer
during an upgrade, but it is the wrong answer that had to go.
