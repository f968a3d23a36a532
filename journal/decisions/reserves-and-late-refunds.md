# Reserves and late refunds

## Problem

A merchant could move its balance away and then refund or reverse. The answer said "refunded", and the shopper had nothing. The owner's partition decides, but the payee's partition has the money.

## Inside the window

| Option | Cost |
|---|---|
| Escrow in the owner's partition | A balance becomes a sum over all partitions, and each payee has state in each of them |
| **Reserve in the payee's partition, released only after all credits of the window's last batch** | Chosen. At most 25 sums per payee, and no extra message: the summed credit carries its release height |

The owner's partition computes the release height from the certificate's height alone, so it can promise a refund without asking. A refund in the payment's own batch would
overtake the summed credit, which is sent at the close, so the payee's pending sum is sent first.

A debt does not take reserved money. Otherwise a late reversal could empty the reserve behind another payment's promise. The price is that a debt waits up to one window for new payments.

## After the window

| Option | Why not |
|---|---|
| Answer "pending", and let the payee's partition decline by message | Two batches until the answer, and a released gateway has no such state |
| The client fetches a signed hold first | Released gateways would never get a late refund |
| Read the balance, then decide | A transfer between the two steps leaves a debt |
| **The owner's partition asks for a hold before it signs the receipt** | Chosen |

A hold is a reserve that expires two batches after the open one, so the refund then takes the path of one inside the window. There is no commit or abort message, and nothing to recover after a crash.
Holds are keyed by spend, nonce and amount; without that, a retry would find its own hold in the way and be refused.

A hold is never extended, because a decision that names its old release height may be in transit.

## Telling paid from owed

The payee's partition reports each payment of a debt, and partition 0 each payment of a claim, to all partitions. Only the one with the spend's annotation keeps it. Addressing them would need
the spend's partition in every stored debt and claim, which those of the first release lack, and both events are rare. The released `refundedAmount` now leaves out debts.
