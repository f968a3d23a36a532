# The largest lock

## The problem

Nothing bounded a lock, so an anonymous key could pay 99 billion units in one tap. The limit must add no check to the payment path, so the ledger applies it where it creates a lock.
A spend has at most 8 inputs, so one payment is bounded by 8 times the limit. The options were compared on paper; only the chosen one was built.

## A transfer above the limit

A spend has one payee and no change output, so a transfer of more than the limit names a lock that the ledger must not create.

| Option | Why, or why not |
|---|---|
| The sender signs one spend for each part | Not atomic: some parts can fail. Worse, a request ID maps to one spend on every device. If the limit changes between two attempts, the parts differ, and the request pays twice |
| The ledger credits the recipient's account, as for invalid terms | No new code, but the recipient waits for the batch and a funding, where today it pays at once |
| **The ledger creates up to 8 locks from the one spend** | Atomic, the request stays one spend, and the recipient pays at once. Neither wallet needs to know the limit, so a transfer still works without the ledger. It costs one export entry |

A spend to the owner's own lock is not split, and goes to the account. The wallet adds the lock that it has signed as soon as the outcome is `settled`, so a split would leave it waiting for a lock that does not exist.
A wallet of 0.4.0 would also merge the parts again for ever.

## Fundings, returns and merges

The wallet knows the IDs of these locks in advance, so it splits them itself. A funding is one operation with up to 1,024 locks, so its request stays atomic.

Merging everything but the two largest locks would never end once the locks are full. A merge now takes only locks with at most half of the limit. Any two of those fit into one lock, so each merge reduces their number.
At most one small lock then remains beside the two largest, so a wallet with many locks can pay more than 3.5 times the limit at once.

## Reading the limit

`get_policy` is released and cannot gain a field, so each refresh has one more call, in parallel with the others. A ledger or a relaying gateway of 0.4.0 answers `UNKNOWN_METHOD`, which the wallets read as no limit.
That is a fallback, but the ledger enforces the limit whatever a wallet believes. Without it, a browser wallet could not synchronize through a gateway that is not upgraded yet.

## A limit that remains

A restored wallet answers a repeated funding request by rebuilding its operation. If the limit has changed since then and the funding's first lock is spent, it cannot, and answers `payment_id_reused`. It never funds twice.
