# Payment IDs and claims in a group

## Problem

A wallet could sign one invoice twice, and gateways charged both spends. Separately, the claims counter showed 20 for 10: a hedged
payment or a takeover brings a receipt to two gateways.

## Options for payment IDs

| Option | Why not |
|---|---|
| The ledger or the guarantors compare | They are partitioned by owner and keep no payment IDs. The ledger answers after the acceptance |
| The peer checks the outbox copy | One peer gets the copy, and the certificate is already on its way to the ledger |
| A hash map of objects | About 150 bytes and several old objects a payment, for the garbage collector to copy |
| **A table of fingerprints, streamed to the peers** | Chosen |

An entry is a keyed 64-bit hash of payee and payment ID with 63 bits of the spend: 24 bytes with its index, and 16 on the wire. Two
generations of 2^19 entries take 24 MB. A payment is refused wrongly with a probability of 2^-44, and is then reversed like any
refused tap. The table is not stored: it backs up the wallets and terminals, and a restarted gateway gets it from its peers.

A lookup and an insertion into a full table take 0.2 to 0.35 µs of CPU (microbenchmark, one thread of a loaded machine). A payment
costs that once, and an insertion at each peer, against 76 µs in all for the gateways.

The ID is taken when the certificate enters the outbox, so a refused spend leaves it free. A reversal does not free it, since the
released guide already demands a new ID for each tap.

## Counting a claim once

A fixed member for each claim would not count while it is down, and would count old claims again after a restart. The ledger's totals
are exact but belong to a payee, not a group. Instead a gateway announces a claim in the same stream unless a peer has, and counts it a
second later unless a member with a lower index announced it too. A partition in that second counts twice, and a crash not at all. The
ledger's own gauges are the exact record.

## The check moved into the acknowledgment

The stream left a window of 100 ms, and an audit was charged twice in 6 of 10 tries. Both objections to "the peer checks the outbox copy" were wrong. One peer suffices,
because any two pairs of three gateways intersect. And the certificate can wait for the acknowledgment before it goes to the ledger.

The fingerprints now travel with the record, at 16 B a payment and no further message. A contradicted record is discarded durably, and its other certificates are written again.
The creator assigns the ID last. If it did so first, the third gateway would keep the second spend and refuse retries of the accepted one.

The stream stays: it carries reversals and claims anyway, refills a new disk, and lets the third gateway refuse before it collects votes. The table is also logged every 100 ms.
Two spends that race can both be refused, and a peer may still submit its copy of the loser. The terminal's reversal returns that money.
