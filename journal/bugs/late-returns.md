# The money of failed taps returned late

**How it showed.** At full size, 35,422 of 3.56 million failed taps returned one batch late ([run 3](../measurements/where-the-time-goes.md#run-3-00434d11)). `stalls` had 2,253 late returns with batches of 1.5 s.

## What the samples of run 3 show

The report names five late taps. All had their deadline in batch 13 and were *reversed* only in batch 13 or 14, so they had waited before the ledger's list and not on it.

| Suspect | Finding |
|---|---|
| Races that wait for the dead operator | No: the deadline applies to honest taps only |
| The gateway that lost power | No: that was 65 s after the deadline |
| The rate limit of returns | Not in this run. It let one partition's list grow to 122,000, which drained within 20 s |
| **One ledger partition** | Its event loop was 60 to 90% busy for 70 s while its host withheld up to 41%, and a receipt took 2 to 7 s. The other partitions had voided that period's taps 40 s earlier |
| **Repeated reversals** | The ledger decided 5.44 million reversals for 3.59 million taps. Healthy partitions voided 1.3 times as many spends as they returned, and the slow one 2.0 times |
| **The terminal's queue** | With receipts later than 2 s, every round failed, and the next one then had a single reversal |

The link from the slow partition to the five taps is inferred from these times: the report does not name their partitions.

## Causes and fixes

`ReturnDeadlineTest` reproduces each with production terminals, gateways and ledger. The figures are late taps, from one seed each, with batches of 30 s unless stated. The rows were measured as each fix was made, so later changes may have moved them.

| Cause | Fix | Before | After |
|---|---|---|---|
| A terminal took a slow ledger for an overloaded gateway. It sent one reversal in each round of 4 s, each time to another gateway | A gateway that still gets receipts answers `overloaded` after 2 s. A terminal counts such a late answer as progress, and stays | 1,486 of 4,000, with receipts 3 s late | 0, also at 6 s |
| A congested gateway held reversals for 1.5 s. That was longer than the hedge of a forwarded one, and left 0.5 s of the timeout for the ledger | The hold is deleted, and terminals space their requests instead. No hedge while the lane answers others | 1.49 operations for each tap, with receipts 1.5 s late | 1.16 |
| Returns got a share of the *accepted* payments, so they nearly stopped when most taps failed. Noise in the latency of their rounds held the spare rate at its minimum | An overdue backlog gets the rate that its deadline requires, and only a latency of 1 s limits it | 373 of 26,846, while 98% failed for 3 minutes | 0 |
| With batches of 1.5 s, the backlog became overdue only at its deadline | It is overdue sooner while the gateway voids more spends than its reserved share can return | 1,255 to 3,675 of 4,600 to 7,400, with 59 to 96% failing and the other fixes in place | 0 |
| The share was at most a half, however old the backlog was | The required rate, as above | 7,663 of 12,251, after 30 s at twice the capacity | 352 of 22,540; 0 after 20 s at twice the capacity |
| The rate had no window, and rounds that timed out did not lower it. Once returns could displace payments, they used all votes and returned almost nothing | At most half a second of the rate awaits votes, and a timeout counts as a latency | 17,142 of 22,460, in the first version of this fix | 175 |

The loss of a site for 60 s made no return late, before or after. The [cost of a failed tap](../decisions/cost-of-a-failed-tap.md) covers the ledger's event loop.

**The price.** After the 30 s at twice the capacity, all terminals ignore the advice, and the later load is 70% of the capacity. Before, 12,818 taps were accepted. Now returns take the whole capacity for over 90 s, and 2,544 are accepted.
Every tap needs one round of votes, so no order of work serves both. I chose the promise. Terminals that follow the advice end that state, because the taps that they refuse need no return.

With receipts 3 s late the ledger now gets 1.7 operations for each tap, against 1.3 before, when the terminals held most reversals back.

## Wrong guesses

- I expected the rate limit of returns to be the cause in run 3.
- A first version let terminals back off for 10 s while the ledger is down. With receipts 6 s late, 15 taps then missed their deadline. The limit stays at 2 s.
- I blamed two failures of `GatewayOverloadTest` on thresholds. The second showed that the gateway counted a voided spend only once its caller had stopped waiting for marks, 5 s after the overload.
- `ReturnDifferentialTest` twice found coins that its model did not release. A scripted operator signed with the behavior that it had after its delay. With that fixed, 80 seeds pass.

## Still open

- **A run of two lanes at 30,000/s returned 473,157 of 2.77 million failed taps late**, by one or two batches (71514906). One site was paused for 60 s, with a ledger primary, and nine of ten taps failed.
  Each partition then returned about 10,000 a second, with its event loop 68 to 81% busy, and the terminals needed 80 s to hand over their reversals. [The gateways' pacing and that loop](ceiling-of-returns.md) set that rate.
  `ReturnDeadlineTest` has this case as an expected failure.
  The last 150,000 took 40 s on an idle network, because the gateways paced them by their age since the voiding. A backlog now counts as overdue after refused reversals. That has a unit test and no real run.
- With batches of up to 7.5 s, returns are overdue at 15 s, which is their deadline, unless taps are still failing. `GatewayOverloadTest` requires that payments succeed 11 to 13 s after an overload began, and no rule can meet both.
- `stalls` and the full-size run have not been repeated for this entry.
- At rest, a partition retries 24 refused spends in 5 s. If thousands are stuck and only a few become releasable, those few can wait longer than two batches.
