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

The [protocol](../../docs/protocol.md#objects) has the signed proof and the compact payment, and the [ledger protocol](../../docs/protocol/ledger.md) methods 346 and 347, operations 18 and 19, and entries
16 to 18, 50 and 51. All belong to rules version 3, which starts at a logged height.

R19 signs the creation height. The proof signs the whole lock number, which closing a lock needs. A certified lock has no leaf yet, so its position is
`2^31 + sequence * partitionCount + partition`. It still gets a leaf, because wallets of 0.2.0 need a Merkle proof.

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

With far more wallets than the cache holds, a gateway verifies one more signature for most taps. R2 leaves no way around that.

## Review

Two models that did not write the design reviewed it on paper. The first review preceded the ledger's code, and the second came while it was being tested. Neither found a way to create, lose or double-spend value.

| Finding | Answer |
|---|---|
| A woken watch and a replayed advance must wait for the mirror | They do; `CertifiedLockTest` slows each mirror and then destroys its primary |
| The snapshot falls between a close and its credits, and a lock may close before its credit | It holds the batch's set. The leaf is stored apart from the lock. Tested with a restart there |
| The refund is spent before its debit, which must not fail | The debit follows the pending reserved credit. Holds and claims are excluded. Tested in the last batch of a window and of an extension |
| A new committee's lock can pay before gateways know the committee, and their refusal is final | Its proof waits for a whole batch. A primary that restarts in that time may forget to wait |
| Positions can collide with a Merkle position of depth 31, or overflow | Either gives no number, and such a lock never closes |
| Watches cost memory and time on the event loop; woken ones bypassed the scheduler | All are bounded and scheduled. An owner with more than 4,096 live locks must merge or reclaim some before it sees more |
| The rest of a voided spend that was partly released goes to the account; so does a return before `CollectReturns` | Left so. Both only wait |
| A node of 0.2.0 cannot read a signed proof, and a gateway that inherits one halts | Not fixed; the upgrade order excludes it. Storing reversals without proofs would cost a ledger query for every failed tap |
| A restored wallet must look for returns in retired committees; a sender can choose a useless fallback time | Duties of the wallet |

## At the full rate

One run of `respend.json` on an idle 32-core VM had no violation, 24,485 respends, a p99 of 503 ms until money was spendable, and taps of at most 270 B.
Its success of 0.9956 misses 0.999. The failures fell into three seconds, and were not diagnosed.
