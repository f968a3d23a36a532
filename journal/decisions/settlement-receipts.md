# Guarantors settle by receipt

## Problem

A guarantor coalesces a record only when the ledger shows its coins as spent. Each operator asked the ledger about each paid lock, a minute
after the payment. With 40 million wallets few locks pay twice in that time, so a transfer at 36-of-60 cost 39 lookups: 4.7 million a second at the
peak, for six event loops (calculated). Closing a lock cost each operator two more lookups, and an operator that had missed the last
spend found it only by asking about eight or more locks for each closed one.

## Options

The figures are calculated, for one transfer at 36-of-60 with 100 spends in a tree. Only the last option was built.

| Option | Ledger | Why not |
|---|---|---|
| Lookups | 39 lookups, 1,000 B | The problem |
| A stream of lock states, encoded once for all operators | 1,560 B | The bytes still grow with n, and exceed those of the lookups. A shorter lock reference could be forged by an owner who grinds keys |
| Look up a lock only when its memory is needed | 39 lookups for every 4 payments of a lock | Still grows with n, and doubles the table: 2.5 more records of 40 B in a slot of 80 B |
| A signed receipt that the gateway attaches to a later vote request | One signature for each bundle | Each operator verifies it, the vote request changes, and a gateway must remember who signed what. A gateway's crash or a takeover loses the receipts. It closes no lock |
| Forget every record unless the ledger or a timeout names it | None | A missed hook or a clock step then costs a failed tap its money. Forgetting should need a positive fact |
| **A feed with one receipt for each tree, read by the guarantors** | 11 B, and 110 B if a lock closes after 18 payments | Chosen |

The feed needs no signature, because it comes over the ledger's TLS connection like the lookups that it replaces. It needs no feature level either:
a failed poll means no receipts, and lookups already serve whatever has none. It deleted no code. Lookups must stay for failed taps and failovers.

## Details that matter

- **A receipt states a prefix.** My first design said only "this leaf has settled". But gateways in three sites prefer different operators, so most operators miss some spends of a lock, and only the ledger can
  close those gaps. A lookup for each gap would grow with n again. The ledger therefore names a leaf only if its locks are spent from coin 0 to the input's end, which is nearly always. The guarantor keeps one
  number for each lock, and the order of receipts does not matter.
- **Leaves are named by path.** The ledger sees pruned trees, and a pruned subtree does not tell how many leaves it had. Two bits for each visited node work on both.
- **Receipts are keyed by the root,** not by the signer. The spare operators, whose votes are in no certificate, get them too. A receipt appears after 3 s, because a slow operator signs after the certificate has settled.
- **The sweep still does the coalescing.** Applying each receipt after exactly a minute would decode and encode a lock once for each payment on three members. The sweep does it once for all payments of 20 s.
  It now coalesces the state that it has just decoded, where it used to decode a lock three times. A backup skips its next visit of a lock that its primary has just settled.
- **The log entry and the message to the backups are those of 0.4.0,** so members of both releases mix.
- **After a ledger outage** every operator would look up every lock whose certificate is still in an outbox, and take half of the ledger's event loop from the backlog. A partition now answers 200,000 lookups a second, a
  sweep pauses its lookups for a second after a refusal, and a primary keeps its trees for up to 30 minutes or a 32nd of `max_table_bytes`.

## Measurements

One run each of 200c4f94 without and with this change, on six cores of a shared Zen 3 machine: 3-of-3 with three nodes each, 4,000 transfers a second, and locks of ten fares. The CPU is that of the
settling code in 35 s of profiles, the audit included. Both histories were correct. The run with receipts lost 0.4% of its taps in the two seconds in which the profiler attached; the other lost none.

| | Lookups | Receipts |
|---|---|---|
| Guarantors, for each vote, all three members | 10.9 µs | 8.9 µs |
| Ledger's primary, for each transfer | 4.6 µs | 2.2 µs |
| Locks that one node had closed at the end | 12,878 | 12,615 |
| Locks that a primary looked up, for 568,000 votes | Not counted | 38,400, which is what the audit alone asks on a backup |

The guarantors gain little. I had expected more, but a lookup was never their main cost: three members must still load, coalesce and store each lock.

On one lane of 36-of-60 on real machines, receipts covered 80 to 90% of a healthy operator's votes in a run in which many taps failed. A node that I sampled looked up 700 locks a second while those taps waited for their return.

## Checks

| Test | Shows |
|---|---|
| `SettlementFeedTest` | Against a set of consumed coins, the feed names exactly the expected leaves, through pruning, reordering and restarts. It names nothing that the mirror lacks |
| `SpentPrefixTest` | Against a list of votes, a primary and a backup forget only old spends within a prefix, through checkpoints, failovers and reused slots |
| `SettlementReceiptTest` | An operator settles and closes locks while the ledger answers no lookup |
| The `guarantor` scenario | False receipts for every vote cause no second signature |
| The `network` scenario, rule `TREE_RECEIPTS` | No receipt covers a coin that nothing has consumed. Its mutant ignores the gaps below a spend |

The history checker has no new rule. It cannot see a guarantor's records, and a wrongly forgotten one shows as a failed tap whose money is late, which it already checks.

## What remains

- Each node still audits about 250 locks a second. That is 60,000 lookups a second for 240 nodes, at any rate of payments.
- A new primary has no trees, so it looks up the last minute of its shard's votes.
- A committee with 2k-n below 3 records spends for which it signed no tree. Their locks are looked up unless a later receipt covers them.
