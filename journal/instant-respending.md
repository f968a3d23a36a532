# Spending money as soon as it arrives

## Problem

At ten-minute confirmation, a friend's transfer was unusable for 583 s, a failed tap's money for 616 s and a refund for 644 s. A tap had 944 B, most of it a Merkle
path. A certificate that has reached the ledger will be confirmed, so the ledger only has to attest that it arrived (rule R19).

## Invariants

1. The ledger signs a lock's proof only if the lock is in the mirrored log of its own partition, and is confirmed or *certified*.
2. A certified lock holds the value of a certificate with the outcome `settled`, or of a return balance. That decision is in the mirrored log of its partition.
3. A lock is created once, and is booked in the batch of its funding. No spend of it settles in an earlier batch.
4. A return balance holds only coins of its owner's locks, and refunds that the payment's own reserve covers.
5. Every number that a proof of a lock can state has the lock's creation height, and is listed when the lock closes.

## Formats

    LockProof = 1: byte, MerklePath, SignedHeader | 2: byte, lockNumber, signature      over H("lock/proof", lockId, lockNumber)
    Payment   = SignedSpend, list<ProvenLock>                                            as before; its first byte is 1
              | 2: byte, owner: key, committeeId, list<ProvenInput>, Payee, PaymentId, signature     written if every proof has tag 2
    ProvenInput = offset, amount, fallbackTimeMillis, lockAmount, fundingId: hash, lockNumber, signature

The decoder computes each `lockId`; the `Spend` and its ID are unchanged. That is about 270 B with one input and 1,090 B with eight.
A lock number is `height * 2^32 + position`. A lock from an account has the position of its Merkle proof. A certified lock has no leaf yet, so its signed proof states
`2^31 + sequence * partitionCount + partition`, for ever; `sequence` counts its partition's certified locks of that batch.

| Operation | Fields | Partition | Effect |
|---|---|---|---|
| 18 `CollectReturns` | `committeeId, lockId` (any lock of the signer in it, live or closed) | `(committeeId, signer)` | Opens the signer's *return balance* for that committee, for ever. Idempotent |
| 19 `MoveReturns` | `committeeId, Payee, amount`; the payee's key is the signer | the same | Debits that balance. Creates a certified lock in any open committee, with `fundingId` = operation ID, or credits the account. Once per ID; `insufficient_funds` and `invalid_terms` are final |

| Method | Request | Response |
|---|---|---|
| 346 `watch_funds` (owner, auditor) | `committeeId, owner: key, knownLocks: list<i64>` (first 8 bytes of up to 4,096 IDs), `knownReturnedTotal, waitMillis` (at most 30,000) | `isCollecting: bool, returnBalance, returnedTotal, list<LockStatus>`: up to 64 live locks that are not known and have a proof, with signed proofs. It waits until there is such a lock or `returnedTotal`, the sum of all returns so far, differs |
| 347 `prove_locks` (owner, acquirer, auditor) | up to 256 `lockId`s | `list<optional<ProvenLock>>`, signed; closed locks too |
| 388 `advance_locks` (primaries) | `height, list<Lock>` | nothing |

`get_lock` and `get_owner_locks` list a certified lock at once, and still give only Merkle proofs.

| Export entry | Fields | Effect |
|---|---|---|
| 16 collect returns | `owner: key, committeeId` | From here on, outcome 4 (`returned`) and released coins of this owner and committee add to the return balance and send no credit |
| 17 move returns | `operationId, committeeId, Payee, amount` | Debits the balance; sends credit 50 or 32 |
| 18 refund advanced | `spendId, payer: key, owner: key, amount, committeeId` | Directly follows its entry 6 or 7. Adds to the balance; sends credit 51 instead of 42, and no entry 8 follows |
| 50 certified lock | `Lock` | As 33, which it replaces for spends. **Operation entries of the same batch may already spend the lock** |
| 51 refund debit | the fields of 42 | Debits the payer and that reserve. Its value is `-amount` |

Return balances count in a summary's `accounts`. All of this belongs to rules version 3, which starts at a logged height.

## A certified lock

The funding's partition sends credit 50 at the batch's end, as it sends every credit. If the lock is its own, it also creates it at once. Otherwise it waits for
its mirror and calls `advance_locks`, which the target logs and applies. The advance is only a shortcut: whichever of the two arrives first creates the lock, and the credit gives it its leaf.
The target remembers the certified locks of a batch until all its credits have arrived, and ignores advances for it afterward. It refuses, retryably, an advance for a batch that it has not opened.

## Returns

A voided spend's certificate, a release, and a reversal or refund inside the window are all decided in the partition of `(committee, owner)`, so they reach the return balance without a message.
Everything else goes to the account as before: late refunds and reversals, whatever involves a claim, reclaims, and a spend to invalid terms.

Collecting is a choice of the owner, because wallets of 0.2.0 look for returns in their account. Sweeping uncollected returns to the account after some batches
was rejected: it delays those wallets, and a rider whose phone is offline at the exit would wait ten minutes after all.

## Crashes and races

| Case | Result |
|---|---|
| The source loses its disk before its mirror has the funding | Nothing was advanced or signed. The gateway has no receipt and submits again, possibly into a later batch |
| The source crashes between its commit and the advance | Replay of the open batch rebuilds the queue. In any case the credit creates the lock |
| The target crashes or loses a disk before its commit | No proof has left it, so the sequence number may be reused. The source repeats the call |
| An advance is repeated, or arrives after the credit, or after the lock is fully spent | The batch's set of certified locks, or its height, makes it a no-op |
| Source and target are one batch apart | Target behind: it waits. Target ahead: the lock has the funding's height, and its spends settle one batch later |
| The certificate turns out to be a claim, is voided, or has invalid terms | The outcome is decided on arrival, before any lock exists, and never changes. Only `settled` creates one. An `ACCEPTED` is no proof |
| A second certificate for the coins of a transfer whose value was spent on | It is the claim. The first one, and all that descends from it, stands |
| Reversal of a transfer | `irreversible`, as before. A void of a spend to one's own lock is ordered with its certificate by one log |
| A reversal races with settlement | One log orders them: `voided` then `returned`, or `settled` then `refund_due`. Each adds the amount once, less earlier refunds |
| A refund in the window's last batch, or with the payee's partition down | The debit is a credit of that batch, and reserves are released after all credits. No batch seals without it |
| A lock closes before its batch is sealed | `get_closed_lock_numbers` lists nothing until the seal, then both numbers |
| A shard is reopened | A partition that reports height c may have a peer with c + 2 open, so the shard serves locks from c + 3 on |

## What a wallet does

1. Keep one `watch_funds` call open for each committee. Store each new lock; it can pay at once. A lock that is held with a Merkle proof is left out of `knownLocks`, which replaces its proof.
2. On `isCollecting = false` with a lock in that committee, submit `CollectReturns`.
3. Count `returnBalance` as its money, and submit `MoveReturns` when it runs short or the balance is worth a lock. Nothing need be stored: the value is always in the balance or in a lock that the watch reports.
4. Merge with a spend of up to eight locks to its own new lock, in any committee. That is an ordinary transfer, so its inputs are unusable for one round.

Upgrade order: ledger, guarantors, gateways, terminals, wallets. A terminal of 0.2.0 cannot read the small tap; wallets of 0.2.0 see no change.

## Verification cost

A guarantor verifies one proof for each lock and primary, as before, now in the batch of the owners' signatures. A receiver must verify the proof itself (R2). It does so in the same batch, and
remembers verified proofs in a bounded cache. A terminal verifies nothing.
