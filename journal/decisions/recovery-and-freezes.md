# Recovery and freezes

## Problem

Nobody could help a shopper who had lost the phone and its key, and nobody could stop a sanctioned owner. A lock pays without the ledger, so a flag on the ledger stops nothing.
A deny list at gateways or guarantors would put a lookup on the payment path, and would have to decide what happens to payments in flight.

## Decision

From 0.6.0 on, guarantors also [refuse the owner's new spends](lock-restrictions.md), because a release alone had no bound.

Both are [releases](releases.md) that another key orders. The release rule already leaves every coin that may have a certificate, so no accepted payment needs a new argument, and a vote checks nothing new.
The ledger *recalls* a lock by signing its ID and number, and guarantors take that in place of the owner's signature.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who collects the statements | Any gateway, from a long poll on the ledger, with the existing release rounds | The ordering client: it would have to outlive the batch and every outage. The ledger: it would need routing and connections to all guarantors, on its scarcest event loop |
| Who gets which lock | A schedule in the primary's memory for each acquirer, with leases of 2 s | One schedule for all: an acquirer could suppress a recall by leasing it. No leases: every gateway would repeat every release |
| Where orders are decided | Partition 0 | The owner's partition: A to B and B to A could both pass in one batch, and the money would circle for ever |
| Where recovery keys are | On the disk of partition 0, in the history index | In the heap, or in every partition: 40 million wallets would take at least 2.6 GB each (calculated). Only frozen and recovered owners are in every heap |
| Where recalled coins go | Like any released coins, to the return balance or the account. The end of each batch sweeps recovered owners | Directly to the new key: it would skip debts, need a second rule for a freeze, and change what export entry 24 means |
| How a sweep is exported | As the existing transfer and move of returns, with the recovery's ID | New entries: every reader that sums balances would break |
| A frozen key's debit | `unauthorized`, and clients ask for the reason | A new outcome: clients of 0.4.0 cannot decode it |
| A recovery of a frozen owner | Stored, and carried out at the unfreeze | Refused: the thief could spend between the unfreeze and support's second attempt |

## Where the design on paper was wrong

- **"An order takes effect in all partitions at one batch boundary."** A partition opens batch h+1 before it receives the credits of h. An exact boundary is the start of h+2, which is 30 s late for a deadline of 10 s.
  Each partition therefore applies an order on arrival, which is before the seal of h. A debit in that gap stands, like one just before the order.
- **"A proof names the owner's lock IDs."** A list misses the locks in transit, and a provider's list has no bound. A recall is for one lock, and the ledger recalls a lock that arrives later as it creates it.
- **A recall must carry the lock's number.** Without it, a guarantor could not tell that the lock is closed. A replayed recall would make it deny coins that it once voted for, which is evidence against it.
  So an account's new lock waits for its seal. The signature has its own domain, because the lock may be unconfirmed and must not get a proof.
- **An unfreeze cannot end a recall.** Some guarantors may already have denied the coins, which would strand them until the fallback time.
- **The owner's key has more powers than debits.** A merchant's key could refund, reverse, cancel holds, or bind its account to the thief's acquirer. A frozen wallet could register the thief's recovery key. All are refused.
- **A third party could fund a lock for the stolen key,** and the thief could race its recall. That funding is refused.
- **Refusals must be final,** or a refused recovery could run once its signer became the recovery key. Anyone can cause one, so refusals use the budget for keys without money, and valid orders do not. Otherwise a thief could exhaust it to delay a recovery.

## Wrong guesses

- The wallet first read its state with one attempt of 1 s, like its debts, because a ledger of 0.4.0 lacks the method. On a loaded machine the first run of the manual's commands missed that timeout, and a frozen
  wallet said that its money was "moving into a new lock". The query now has the usual retries, and only `UNKNOWN_METHOD` counts as unrestricted.
- Owners first took turns, each with its locks in table order. A tester gave an owner 20,000 locks of one unit, and its four large locks paid until 28.5 s after the seal. The order is now by unspent amount, divided by the lock's rank among its
  owner's. By amount alone, a provider's million large locks would delay every shopper; by turns alone, 20,000 keys with dust would. With that, none of 100 such taps was accepted after the seal. The total time still grows with the number of locks: a thief who first split 400,000 into 20,000 equal locks was still paying 30 s after the seal. Only a denial for a whole owner would avoid that, and that is a check on the payment path.

## Costs

A wallet's refresh has one more query. Each gateway holds one long poll on each partition, which ends every 5 s. The ledger looks up the payee of a new lock and each credited account in hash tables that are empty on a network without orders.

## Measurements

All on shared cores under other load, with batches of 1 s, so they are upper bounds and no benchmark.

| Case | Result |
|---|---|
| One command freezes 1,000 owners with a lock each, at 5-of-7 and two partitions, until all locks are empty | 6.7 s |
| A tester's recoveries at 4-of-5, from the seal until the locks are empty | 0.5 s, and 0.4 to 3 s with a gateway paused |
| 66 seeds of the `owners` scenario | No violation. In 60 of them thieves got 3,723 certificates, and 5% of the recovered owners' money was still in recalled locks at the end |

## Left as it is

- The acquirer of a frozen merchant can still reverse and, inside the window, refund. Those protect shoppers, and a failed tap must always return. The acquirer can revoke the merchant's API keys.
- A recall that splits the votes of a transfer in flight leaves its coins until the fallback time, as any split does.
- An offline gate loses a tap that it has not collected. The ledger cannot know of it.
