# What a gateway knows after a restart

## Problem

Convictions lived in memory. With the ledger and the watchtowers down, a restarted gateway took a time bound from a peer and
accepted a respend with the convicted vote. Later committees were forgotten in the same way. Separately, a merchant counted as
registered until the ledger said otherwise, so a gateway accepted payments that it could not reverse.

## Options

| Option | Why not |
|---|---|
| Wait for the ledger at each start | A restart during a ledger outage would stop payments |
| Store locally only | Fails on a lost disk, and for a conviction during the gateway's downtime |
| Always wait for both peers | One dead gateway would keep a restarted one from serving |
| Put convictions into the outbox | Its entries are released; this state is permanent |
| **Store locally, exchange whole states, read a majority** | Chosen |

All of the state only grows (sets, and maxima), so copies merge in any order and no log or leader is needed. It is a few
kilobytes plus 35 bytes a merchant and changes rarely, so the whole of it is sent on each change and nothing is sent otherwise.
A merchant's registration is not monotonic, so it is stored as a count of changes, odd while registered.

A new disk is not a vote in the majority. It needs both peers, or the ledger and one peer. The second form lets a new cluster
start with a member missing. It misses a conviction only if that reached neither the ledger nor the answering peer. A rolled-back
disk looks intact, and has the same gap while the other holder is down.

## Merchants

The ledger's list makes a merchant known before its first payment. Only a direct lookup reverts what is known, because the list
can be a batch older than a lookup. An unknown merchant's payment waits for a lookup instead of being refused, so the first
payment after the registration's receipt succeeds. At first the ledger showed a key only after its batch, which broke released
programs that register and pay at once; it now shows the key with the receipt.

Knowledge of a registration does not expire. Expiry after one accept margin would be safe without any assumption, but the time
bound grows during a ledger outage while ledger time stands still, so it would stop all payments in a long outage. The promises
already assume that a group reaches a running ledger within the accept margin.

## Floors and convictions

A first guess was that c convictions lower the overlap to 2k - n - c. They do not. An accepted certificate has k votes of the
n - c unconvicted members, and any other has at least k - c of them, so they share k + (k - c) - (n - c) = 2k - n.

A weak committee could meet a floor through extra votes (5 of 5 in a 3-of-5 give 3). That was rejected: payments would then
fail whenever one operator is down, and nothing would tell the wallet to move.
