# Two requests with one ID both applied

**Found by** a reviewer (a model), from the code and the manual. A test on separate processes then showed it.

**How it showed.** Two different requests with one `request_id`, at two gateways, both got status 200 in 7 of 30 trials. Two merchants got one reference in all 30.
By the code, a `webhook_id` had the same race, and a request that got the final `unknown_merchant` succeeded once the account was bound.

**Cause.** The acquirer's table only merges, so nothing ordered two requests. A refusal was not stored.

**Fix.** The home of the first group decides, with the mechanism and the table of [payment IDs](../decisions/payment-id-homes.md), so gateways of 0.5.0 can already serve it.

1. The gateway refreshes the table. A recorded ID gets its decision before any call to the ledger, so a reused ID no longer submits consents.
2. It checks the merchants and references, and reserves each new reference for its merchant.
3. It assigns the ID to the request's digest, and the pair to "applied" or "refused". A later attempt that has found otherwise follows the first.
4. It refreshes again, records the decision, and publishes it.

All names of a request go to one home in one call, so two competitors do not each win a part. An assignment lasts at least 15 minutes, and the table has it from then on.
An idle home never expires an entry, so a reference is reserved only for a period of five minutes on the wall clock. Otherwise one abandoned request would block it for ever.

| Rejected | Why |
|---|---|
| Write an intent to the table, then read | Two attempts that see each other cannot know whether the other has gone ahead. That needs consensus again |
| A ledger note | Revocations and renames must work while the ledger is down |
| Make `unknown_merchant` retryable | A mistyped key would look like an outage to scripts |

**Cost.** A change takes a second refresh and one or two calls to the home. While the first group is down, only revocations apply; before, every change did, with status 503.
A new reference must be unique, which the API did not check. Each name takes an entry among the payment IDs.

**What remains.** A revocation applies without the home, because a stolen key must not outlast an outage. Two different revocations with one ID can then both apply.

## The other operations with an ID

`HttpRequestIdTest` lists every POST of `openapi.yaml`, and repeats each with equal and with other arguments, at other gateways, after a deposit and a restart.
It found nothing beyond the above and [refused refunds](refused-refund-id-paid-another-amount.md). Three refusals leave their ID free on purpose:

| Refusal | Why |
|---|---|
| `capture_limit_exceeded` | The manual tells gates to use one fixed `capture_id` and to capture less. A hold is captured once, and the refused amount never fits later |
| A refused redemption | The signed body is the request, and stays refused. The manual promises that its bank reference stays free |
| `limit_reached` for a sixth webhook | It succeeds after a deletion, so it is now marked as retryable |

**Tests.** `HttpRequestIdTest`, and `RegistryDifferentialTest.competingAttemptsAgree` with three mutants.

## Two regressions

A second tester found both on real processes. `RegistryDifferentialTest` has a case for each.

- A request that moved a reference within five minutes of its creation met that creation's reservation, and got 503. A reservation now counts the request's own removal.
- With the first group down, `max_amount` was no longer enforced. A limit now applies without the home, like a revocation.

## Two more ways to share a reference

A reviewer (a model) read two more ways to one reference with two merchants. `RegistryDifferentialTest` has a case for each.

- A request that repeated its merchant's reference reserved nothing, but wrote it after another request had moved it. An unchanged reference is no longer written. Nor is one that another merchant has by then, as when a late attempt follows the first one's "applied".
- A request with a revocation applied without the home, also if it set a reference. Now only its revocations do, with a record that keeps the repetition from replacing a key again. Refusing the whole request would have let a stolen key outlast the outage.
  The cost is that such a request is no longer atomic. A gateway of 0.5.0 ignores the record, and replaces the key a second time.
