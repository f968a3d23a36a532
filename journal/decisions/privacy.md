# Who may read what

## Problem

Every query of the ledger and the guarantors was open. One tap gives a shop the shopper's key and a lock ID, and with those it could read the
balance, follow the lock, and export every payment of the network. `PrivacySystemTest` still shows this on a network that is set to public.

## Decisions

The alternatives below were compared on paper; only the chosen ones were built.

**One table beside the methods, not in them.** A rule needs the request's type ("the holder of the account in this query"), and the ledger's state for
acquirers and operators. `AccessTable` holds the predicates, and `RpcNetwork` applies them before the handler. The payment methods have no predicate:
they cost a volatile read and a few comparisons per batch, and nothing per payment.

**A signature for each query, over a challenge.**

| Option | Why not |
|---|---|
| Sign a TLS exporter value once per connection | Browsers have no exporter, and a relay's connection would hold the key's whole authority |
| A client certificate made from the wallet's key | The same, and one connection could serve only one key |
| Sign the query with an expiry time | Replayable on any connection, and it depends on the wallet's clock |

The challenge is a keyed hash of the connection and a 30 s epoch, so the server stores nothing. A client first asks without a proof and signs only after
`UNAUTHENTICATED`. That costs two more round trips once in 20 s for each method, and needs no code for old servers or public networks.

**The policy is not a ledger operation.** Guarantors need it while the ledger is down, it moves no money, and a revocation should not wait for the end of a batch.
It is a small document with a serial, which the issuer sends to every ledger node and which every node stores. A data directory
without one comes from an earlier release and is public; a new disk is private until it has learned better. The price: a ledger node that
returns with an old disk has its old grants until its first poll of a peer answers, and no log records past grants.

## Wrong guesses

- *A guarantor can check the partition key of a record query against the signer.* That key holds 32 bits of a hash of the owner, so a matching key costs
  about 2^32 key generations. Guarantors store no owners, and adding them would cost memory for each lock. The proof now carries the locks, whose IDs commit to their owner.
- *A gateway can simply be allowed `get_lock`.* It needs the lock's proof for a reversal, but the answer also told how much was spent since. Acquirers get it without the spent ranges.
- *An operator that joins is recognized by the ledger.* Only gateways and wallets trusted its CA, and a connection keeps the identity of its handshake. The ledger now trusts
  registered operators, and closes a connection whose organization has become trusted.
- *The check of `wallet send` for mistyped keys is harmless.* It asks whether a stranger's key holds funds. On a private network a key needs its checksum.

## The test

Looking for known secrets in answers misses inferences. The test instead makes the same calls to every method before and after the shopper pays a competitor and
tops up, with a perfect guess of that spend, and requires equal answers apart from heights. The five methods that give time and batch totals are called but not compared.

## What remains

[SECURITY.md](../../SECURITY.md#privacy) lists it. The largest part is in the payment's own bytes: the owner's key is stable and the offset is a running total.
An acquirer is not asked to prove that it was shown a spend; knowing its bytes, with a payment ID that the SDKs draw from 128 random bits, stands for that.

## Measured cost

`68e2c7d` and its parent ran alternately, three times each, on an idle 32-core AMD EPYC VM. The traffic was that of `gates.json` at 12,000/s for
10 s, with 100,000 wallets, a 30 s warm-up, 1 s batches and a confirmation depth of 2. Every tap succeeded. A transfer took 842 to 873 µs of CPU with access
control and 845 to 914 µs without. The p99 was 71 to 73 ms and 73 to 75 ms.
