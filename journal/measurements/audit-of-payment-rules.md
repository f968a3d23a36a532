# Audit of the payment rules

The project's checker and load generator were changed together with the rules that they check. This audit uses neither. Its
clients follow the user documentation, and it judges only what they send and receive. The scripts are in
`system-tests/audit`, and need Linux and Node.js 20.

    node system-tests/audit/payments.mjs                        # 4 to 5 minutes; exits with 1 on a violation
    node system-tests/audit/payments.mjs --check RECORD_FILE
    node system-tests/audit/known-faults.mjs honest|variants|expiry|dishonest

They need a built checkout, and `npm ci` in its `sdk/typescript`. `PaymentAuditTest` runs 30 s of load with three copied wallets, each of which starts with a forced split of 4 to 3 votes.
No range may be left waiting. `KnownFaultsAuditTest` runs the `honest` suite.

## The promises

| Promise | Source | Rule of the record, or case |
|---|---|---|
| No coin is accepted twice | P1, P2 | `coins_accepted_once` |
| An accepted tap is paid once, in full, and listed | P3, P5 | `accepted_is_paid`, `listed_once`, `merchant_balance` |
| A reclaim displaces no accepted payment, and returns the rest | P3, P4 | The `expiry` suite |
| A failed tap costs nothing, whatever the merchant does with its key | P4, ledger page | `failed_is_returned`, `shopper_holdings`; A9, A15 |
| The money is usable again; only coins signed twice wait, and every coin is shown | P4, SDK pages | `shopper_can_use_funds`, `only_overlap_waits`, `every_coin_shown`; A13, A14 |
| A replay is refused, and its reversal undoes nothing | Guarantees page | `replay_refused`, `accepted_is_paid`; A1 |
| Nothing is accepted after a final reversal | Guarantees page | `reversal_final`; A7 |
| A repeated payment or refund takes effect once | Integration guide | `repetition_accepted`, `merchant_balance`; A19 |
| `refunded` means that the shopper has the money. A late reversal is a reported debt | Guarantees page | `refund_funded`, `debt_reported`, `debt_paid`, `shopper_holdings`; A8 |
| Consecutive reports add up to the balance and agree with the list | Integration guide | `report_reconciles` |
| No lock goes to a weak or silent committee. A bond returns to its payers | Guarantees page | A16, A17 |
| Settled coins are refused after 5 s at 3-of-5 | Guarantees page | A2 |
| Locks pay what they can, victims rank first, and claims are listed | Guarantees page | A3, A4, A10 |
| A restart forgets no conviction | Guarantees page | A6 |
| A store is whole and has one opener | SDK pages | A11, A12 |

## Payments under faults

The cluster has 40 processes: a 5-of-7 committee with four nodes per operator, two ledger pairs, two gateway groups and two watchtowers.
Batches take 1 s, and the reversal window is 5 s.

- **Terminals:** HTTP as in the integration guide, the TypeScript SDK, the Java SDK and `wallet pay`. HTTP terminals also lose a tap before,
  during or after its submission, and reverse it up to two minutes later.
- **Shoppers** replay earlier payments, and three of the 23 wallets run as two copies. Each HTTP tap is submitted to all six gateways again after its
  final reversal.
- **Merchants:** one withdraws its balance about three times a second. One replaces its reversal key three times in a row, revokes the last replacement,
  and starts again. Each refund goes to two gateways at once.
- **Faults:** nodes of every role are killed, paused or given an empty disk, in five concurrent sequences. They include three whole operators, all
  gateways and all ledger nodes.

After the load, the record gets two snapshots of every account, list, report and wallet: before and after the merchants receive money to pay
their debts. Every run also corrupts copies of its own record in 13 ways (11 before the change below), and fails unless the intended rule reports each.

| Commit | Load | Faults | Accepted taps | Failed taps | Replays | Resubmissions | Refunds paid | Debt | Violations |
|---|---|---|---|---|---|---|---|---|---|
| `476d74e` | 90 s | 20 | 752 | 639 | 132 | 2,070 | 125 | 0 | 0 |
| `0f40923` | 120 s | 66 | 4,929 | 1,756 | 603 | 5,184 | 403 | 13,490 | 0, after the change below |
| `74642cd` | 120 s | 38 | 2,796 | 1,482 | 402 | 4,266 | 341 | 5,951 | 0 |
| `1acf4f0` | 120 s | 67 | 5,058 | 1,765 | 606 | 5,304 | 406 | 14,260 | 1 range, finding 4 |

Other jobs used the machine, at load averages of up to 145, and the third run had 14 cores. Faults wait for readiness, so a busy
machine gets fewer. The first run produced no debt, so later ones hold some reversals back until the
merchant has withdrawn everything.

**One rule changed after a failure.** It first required that a copied wallet shows its stuck coins as `awaitingReclaim`, in any amount. The second
run failed it for 431 coins in three wallets, which is finding 2. No promise names that field, but one limits the amount. The rule now allows either field,
and requires that each waiting coin is in two recorded spends and that the waiting ranges equal the two fields' sum. The case "A14 overlap" keeps the
check of the field.

## Known faults, before and after

Both versions ran the same script with their own launcher, SDK and default committee. A2 to A6 and A10 use 3-of-5 with one equivocator and a
bond of 200,000. The second column is `9f6e65e`, and the third `0f40923`.

| Case | First release | Now |
|---|---|---|
| A1: replay of 4,000, then its reversal | `refund_due`; the merchant has 0 | `wrong_payment_id`; 4,000. The old request gets `payment_id_required` |
| A2: votes for settled coins after 5 s | A quorum | Refused |
| A3: two payments of 99,999 overlap one coin each | The lock pays 0 | The lock pays 99,998 |
| A4: the owner's own claim of 10,000,000 | The victims get 1,960 each, the owner 196,040 | The victims are paid in full |
| A6: respend after a conviction and a restart | Accepted | `conflict`, with an empty disk too |
| A7: submission after, or in flight during, a reversal | Accepted | `reversed`, after a crash of every node too |
| A8: withdrawal, then a refund of 300 | `refunded_amount` 300; the shopper has 0 | The withdrawal is refused; the shopper has 300 |
| A8: the same after the window | The refund gets 200; the shopper has 0 | `insufficient_funds`; a reversal is `owed_amount` 300, and is paid later |
| A9: key replaced, then a failed tap | The shopper loses 700 | Reversed, even after 20 replacements |
| A10: a claim | Not listed or reported | In the list, the report and the settlement |
| A11: 12 damaged TypeScript stores | 10 open | None opens |
| A12: second opener in TypeScript | Opens by three of four routes | Refused |
| A13: restore with gaps | 5,200 waits | All recovered |
| A14: second device | 700 waits; TypeScript shows it nowhere | 700 returns in both SDKs |
| A15: gateway disks replaced | 0 of 700 returns | 700; the wallet completes it if all three disks are lost |
| A16: 1-of-1 committee; three extra votes | 9 of 12 wallets fund it; accepted | `below_floor`; `insufficient_votes` |
| A17: release of a bond | To the voting key | To the payer |
| A18: nine commands in an accented directory | Six write elsewhere | All write the right file |
| A19: one invoice twice | Charged twice | `payment_id_reused` |

These further instances also pass now:

- Reversals of forged, truncated or foreign bytes, and submissions of a reversed spend after the guarantors have forgotten it.
- Late refunds that race one another and a withdrawal, a debt beside another payment's reserve, and reserved funds moved into a lock or a bond.
- A key that is registered and replaced in one batch, and a reversal after both the grace period and the reclaim.
- 49 kinds of damage to single files of TypeScript and Java wallets, and a directory name that is not UTF-8.
- A bonded committee without nodes, a bond with two payers, and the refund and reversal of paid claims.
- Taps until a lock expires, across a ledger outage and with a stranded range. The `expiry` suite ran at `476d74e` only.

## Findings

1. **A Java wallet lost its directory lock when its own process read the directory's files,** as a backup would. Closing any descriptor of a
   file drops the process's POSIX locks on it. A second process then opened the wallet. Fixed in `9cc5b7c`; the case passes.
2. **Coins that can never get k votes were shown as `unsettled`, held by operators,** in both SDKs. Two devices each have a refused spend that
   overlaps settled coins, and the two operators outside each accepted quorum record it. Where the two spends overlap, only three operators are clear.
   The wallet said that a reversal would return those coins, but only the fallback time does. No money is lost. Fixed in `9dbfb0a`; the case, which uses the Java wallet, passes.
3. **The documentation said that coins wait only if they are signed twice at once.** The taps of finding 2 were up to 3 s apart. Corrected in `3ea9851`.
4. **A split strands the whole spend, not only its overlap. Fixed later by [releases](../decisions/releases.md).** In the last run, two copies of a wallet signed `[2151, 2423)` and `[2119, 2190)`.
   The first was refused with `conflict`, but more than n-k operators had recorded it. They may sign nothing else for its coins, and the others cannot
   vote for it, so `[2190, 2423)` waits for the fallback time although it was signed once. The wallet shows it as `unsettled` and held by operators.
   The shopper's holdings were exact. `only_overlap_waits` reports this and was left as it is, so the audit fails in a run that has such a split. The remedy is
   the ledger rule of [stranded-taps.md](stranded-taps.md), which adds the votes for a voided spend to those for a spend to the owner.

Two behaviors are as documented, but may surprise. `wallet sync` does not resume the reversal of a failed `wallet pay`; only the next `wallet pay`
does. And `fund` can fail with `no_committee` against a healthy but cold committee on a busy machine, so callers must retry.

## Not covered

- A ledger mirror that is down, confirmation depths above 1, the 5 s bound on evidence, and the two-batch deadline for a failed tap's money. Only the final amounts are checked.
- Dishonest operators under load or at 5-of-7. P1 is checked only through what gateways accept.
- Network partitions, power loss, old disks, clock steps, and shard splits or merges.
- Crashes of SDK terminals and wallets, and a confirmation depth above 1.
- Revocation of the acquirer's own key, a second acquirer, raising the floor, and mixed versions.
- High load: the runs offer at most about 60 taps a second.
