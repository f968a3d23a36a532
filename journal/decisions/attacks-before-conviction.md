# Attacks that a conviction must not hide

## Problem

At `9f6e65e` the `equivocation` workload passed, although settled coins could be accepted again. Its first double spend
convicted the equivocator within a second. Gateways then ignored that operator, so the other 2,399 attempts tested only
the conviction. The checker also had no rule against such an acceptance: it was a legal bond claim.

## Options

| Option | Verdict |
|---|---|
| A new equivocator for each attempt | Not built: it needs a new operator and committee for each one. |
| A gateway setting that ignores convictions | Not built: it tests a configuration that nobody runs. |
| Send all attempts in one burst | Chosen for `partial_overlaps` and the system tests. In `claims.json`, 178 of 402 payments were accepted before the conviction took effect. |
| Stop the watchtowers | Chosen for `coin-reuse.json` and `collusion.json`. The ledger convicts only when it gets a second certificate, so a network that refuses every attempt never convicts. |

The checker counts `settled_coin_submissions_before_conviction`, so a run that a conviction decided shows as such.

| `coin-reuse.json` | Attempts | Sent before a conviction | Accepted |
|---|---|---|---|
| Guarantors do not follow the ledger | 2,401 | 37 | 37 |
| They do | 2,441 | 2,441 | 0 |

Half of the owners collect the second spend's votes before the first one settles. Otherwise a guarantor that repeats an
earlier vote without looking at the ledger would pass.

Before gateways marked reversals at the guarantors, all
601 reversed payments of `collusion.json` were accepted again. Against a cluster of `9f6e65e`, 17 of 17 HTTP reversals
without a `payment_id` took back a finished purchase.

## What the checker may assume

- **Reserves.** The ledger sums credits, so a payment cannot be matched to its reserve. The checker compares sums per
  payee and batch instead. That needs both partitions, so a worker with only some of them skips it.
- **The policy** reaches a partition up to three batches after its cause. A lock is reported only if its committee was
  closed in all of them.
- **The rules height** comes from `get_policy`, because no exported entry marks it.

## Confirmation depth

The recorder exported up to the confirmed height, and the checker subtracted the depth again. Removing the checker's
subtraction would have made it trust the ledger's word for what is confirmed. The recorder now exports every sealed
batch, and the checker derives the confirmed height from the signed headers.
