# One acquirer for each account

## Problem

Under rules version 2 a merchant could replace its reversal key, and the old key kept a grace period. An uncertified spend has no height, so the ledger judged it by the age of its
locks. An audit voided a spend of 90,000 from an old lock with the old key, long after the replacement, and then paid with it: accepted, and the merchant had 0.

A revoked key could reverse nothing until each merchant registered another. A merchant that did not, and waited for its window to end, kept a failed tap's 700.

## Options

| Option | Why not |
|---|---|
| A shorter or stricter grace period | An honest late void and a hostile one look the same |
| Name the acquirer in the spend | Every wallet must upgrade |
| **Bind the account for ever, and let an offline identity key rotate the reversal key** | Chosen. It supersedes part of [the revocation](reversal-key-revocation.md) |

The ledger does not require that a key is registered before an account names it. An upgraded network has such keys anyway, so one rule covers both, and nothing stops between the upgrade and the issuer's step.
The command refuses a key that the ledger has never seen, because a binding cannot be corrected.

Keys that were replaced under version 2 lose their authority at the switch. Keeping it for payments that had settled by then would serve a terminal's late reversal, but would let a former acquirer take back those payments for ever.

## Extending reserves

The owner's partition decides that a reversal is funded without asking the payee's, which halts if the reserve is gone. Both must compute the same answer while one may lack the previous batch.

| Option | Cost at each batch, calculated |
|---|---|
| Keep reserves under their original heights, and skip them | One visit for each merchant and period, up to 24 for each day of the extension |
| **Move an expiring reserve to the next batch** | One visit for each merchant. A refund names the open batch, so its message is unchanged |

A partition that has not seen a revocation orders a debt, which the reserve pays at its release. One that has not seen a rotation relies on one more batch, so the extension always lasts that long.
Partition 0 sends the end height, because partitions may have different windows.

Two cases would have ordered a refund from a missing reserve: an account that is bound during an extension, after its reserve was released, and a bond that pays a claim after the original window. So a binding has a height, and such a payment is reserved too.

## Order

Partition 0 applies a change at once, so that it can refuse a second binding in the same batch. Version 2 applied registrations at the end of their batch, which is after partition 0 has opened the next. In that interval of the switch,
the two kinds would be applied in different orders in different partitions, so the operations fail retryably.

## Gateways

A gateway that stopped accepting as soon as its key was outdated would make each planned rotation an outage. One that never stopped would take taps that it cannot reverse. The ledger therefore lists the merchants for the replaced key during the extension, and a gateway reloads its key file.
