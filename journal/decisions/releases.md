# Releasing coins whose votes split

## Problem

Two devices, a late reversal or a race could leave coins that no spend can certify, until the fallback time. The wallets' remedy, a probe and a
spend to themselves, was itself a third spend in the race ([wallet-recovery.md](wallet-recovery.md)). Rule R27 replaces it: the ledger returns a coin once k operators have
denied every unvoided spend of it. Its core passed a model check. Marks, instant locks, closed locks and the spend feed were not in the model.

## Formats

    RELEASED        = 32 bytes of 0xff, in the position of a spend ID
    ReleaseOrder    = ProvenLock, offset, amount, signature        the owner signs H("release", Input(lockId, offset, amount))
    ReleaseRequest  = 1: byte, ReleaseOrder | 2: byte, Payment, ReversalProof
    Entry           = start, end - start, spendId: hash            a whole exact record
    Statement       = operator: key, range: Input, list<Entry>, signature     over H("statement", Input, list<Entry>)
    CoinRelease     = committeeId, owner: key, list<Statement>     all of one range
    Evidence        = 1: byte, ... as before | 2: byte, Spend, VoteSection with one vote, Statement
    export entry 24 = lockId, committeeId, owner: key, coins: IntervalSet, list<memberIndex, list<Entry>>

A statement has 0 to 32 sorted, disjoint entries, each of which overlaps its range. Numbers without a type are varints.

| Method | Request | Response |
|---|---|---|
| gateway 409 `release_coins` | up to 32 `ReleaseOrder`s | one byte each: 0 `consumed`, 1 `held`, 2 `unavailable`, 3 `invalid`, 4 `lock_closed` |
| guarantor 105 `request_statements` | up to 32 `ReleaseRequest`s | for each, a refusal code, or 0 and one `Statement` per range |
| ledger 303 `submit_releases` | `bytes` holding up to 32 `CoinRelease`s | `Receipt`: `applied` (no coin of the range is left), 9 `partly_applied`, or a refusal |
| watchtower 504 `report_statements` | `Statement`s | nothing |
| ledger 345 `poll_evidence_v2`, watchtower 503 `read_feed_v2` | as 322 and 501 | both kinds of evidence. 320, 322 and 501 omit the new kind, which 0.2.0 cannot decode |

One departure from R27: a statement also signs the requested range. The range denies nothing. Without it, whoever holds k statements of a lock could
ask the ledger about any other range of it, and learn how much is spent. It also confines a release to the coins that the owner gave up.

## Who does what

**Gateway.** It is the only collector. It validates a request, asks all n operators, and submits as soon as it has k statements, so silent operators cost no
time. While coins remain it submits again with each further statement, for up to 3 s. It reports all statements to the watchtowers. It stores nothing new: a
completion stays in its outbox until the ledger has decided on its release, and a wallet repeats its order.

**Guarantor.** `RELEASED` is an ordinary exact record, so logs, copies, unions, limits and coalescing need no change, and a node of 0.2.0 in the same shard stores it and refuses over it.

**Ledger.** Releases, the new evidence and the void of a spend to one's own lock need rules version 3, which starts at a logged height. Released coins enter the lock's
spend history under `RELEASED`, with the log position of their statements. A later certificate therefore meets a conflict, follows R22, and is compared with the statements.
The owner's movement has the existing kind `reclaim`, because clients of 0.2.0 reject an unknown kind.

**Wallet.**

1. Read the lock from the ledger. A coin is overdue if it is below the wallet's offset, unconsumed, and older than the recovery delay. A tap's delay need only exceed the terminal's deadline by a few seconds: an early order cannot undo an accepted tap, but fails one in progress.
2. Leave out the coins of pending transfers to others. A transfer that was refused for good is not pending.
3. Void each abandoned spend to the wallet's own lock or account first: operation `Reverse(spend)`, signed by the owner. `irreversible` means that its certificate came first, so the new lock exists.
4. Never sign an order above the stored offset. Sign one for each overdue range, cut at the bounds of the spends that the wallet knows. An order is a function of key and range, so nothing is stored.
5. After `consumed`, read the ledger again. After `unavailable`, repeat in about a second, at any gateway. After `held`, show the rest as held by operators and repeat with a backoff. After `lock_closed` no coin is left, or the reclaim returns them.

Only the ledger says where money is. A tap without a certificate whose coins are all consumed is over; `returnedAmount` does not include released coins. The wallet
calls neither `get_records` nor `complete_spends`, which remain for wallets of 0.2.0.

## What the model did not cover

The invariant: *an operator that signs entry (s, e, id) never votes, before or after, for another spend of a coin in [s, e).*

| Part | Hazard | Rule |
|---|---|---|
| Marks | `mark_reversed` votes | It passes the conflict check of a vote, so `RELEASED` refuses it. That refusal is durable and counts as a mark |
| Marks | A refused mark writes records with the zero ID, which stand for an interval or a closed lock. The operator may have voted there | They are never listed |
| Marks | A marked record | It is listed with its ID. Only the ledger decides what is voided. A statement is no mark: finality still needs k answers to `mark_reversed` |
| Intervals | They hide votes | They are neither listed nor filled. A union of overlapping records is an interval |
| Closed locks | Their records are deleted, so everything looks like a gap | The proof is always verified, and its number is checked in the step that fills the gaps |
| Expired locks | The same | The floor is checked in that step |
| Moves and failover | The primary holds a record that a backup lacks | Every listed record is written to all members, old ones too. A seal fails the request |
| Reopening | The shard has forgotten its votes | `minLockHeight` is checked by the code that checks it for votes |
| Partition key | Another shard has no records | It is computed from the proven lock. The ledger compares owner and committee with its own lock |
| Truncation | More than 32 records | The rest is neither listed nor filled |
| Spend feed (R17) | Adding a released range by union would turn each overlapping record into an interval, and strand that record's other coins | The follower fills the gaps and *marks* overlapping records. They get no further `vote` and still deny |
| Spend feed | A settled spend inside a wide `RELEASED` record would turn it into an interval | The follower skips coins that are `RELEASED`, which refuse every spend already |
| Instant locks (R19) | A void of a spend to one's own lock, after the ledger has attested that lock | Void and certificate are decided in the owner's partition, in log order. After a certificate the void is refused; after the void, the certificate returns the coins and creates no lock |
| Instant locks | Released value is spent again, and then a certificate for the coins arrives | Coins are consumed once. The certificate is a claim on the bonds of at least 2k-n convicted operators, or nothing if it was voided |
| Instant locks | A lock has two proofs with different numbers | Closing and reopening must cover both for votes, and statements use the same check |
| Retries | A `conflict` that names `RELEASED` counts as naming another spend | Correct by the invariant: that operator never voted for the retried spend |

## Capacity

A gateway starts a bounded number of releases every 50 ms, fewer while payments are congested, and queues wallets' orders apart from completions. A guarantor
validates one call at a time, outside the votes' queue, and pauses in proportion to its work. A range adds at most 32 records, under the limits of all records.

## Reviews

Two independent model reviews read this design against the code before it was merged. Neither found a way to create value or to pay a coin twice.

| Finding | Answer |
|---|---|
| A cheater leaves one spend unvoided, so its rival's completion is `held` for 30 days and fills the outbox | A held completion ends if no quorum can form. The other spend's reversal, or the wallet, starts the next release |
| With two silent operators and a split of 3 to 2, a quorum stays possible, and the release waits for the 2 s timeout of the marks | It starts 300 ms into the round if k operators have answered |
| A voided spend can have a certificate and a release, so `claim_voided` occurs on an honest network | It yields no evidence and no alert. The simulation took it for a second certificate, and now knows better |
| All releases share one ID, so a later certificate is compared with only one | Up to five are read. Each alone convicts 2k-n voters |
| `find_conflicts` must not read a release as a bundle | It skips them. So a lone vote is compared with a statement only while a watchtower holds the statement |
| A settled spend in the feed turns a partly overlapping record into an interval | Left as it is. At most n-k honest operators hold such a record. A mark instead would answer a double spend with `reversed`, which skips the watchtower's conflict query and the gateway's check for a retry |
| The feed's mark for a release has that effect too | Accepted. The k members that denied the spend answer `conflict`, and the spend was accepted only if 2k-n lied |
| Only the owner may void a spend to its own lock, never after a claim, and never as a refund | It is a separate path with those checks |
| A submission can carry 64 invalid statements of one member | Only a member's first statement is verified |
| If the first 32 records are held, a repeated order never reaches the rest | The wallet orders smaller ranges |

## What failed

A completion first waited for its release before it reported to its queue. A contested probe then kept honest reversals behind it waiting for the 3 s of retries,
which `ReversalBacklogTest` caught. A probe of an uncontested lane now reports at once.

A first run of the split-votes workload, 20 s at 100 taps/s on eight shared cores, released 2,062 ranges with a median of 1.5 s. Its p99 was 13.6 s, against a target of 5 s.
The run killed a node of one of the five operators that answered. The cause was not isolated. A failover that outlasts the 3 s of retries leaves a completion to the contested
lane, which probes once a second and waits 2 s for silent operators each time.

## At the full rate

One run of `split-votes.json` on an idle 32-core VM had no violation, a success of 1.0, 16,316 released ranges and a p99 of 2,640 ms to the release.
