# Gateways' queries for voided spends filled a partition's event loop

**Found by** a run at full size in which a site was lost for 60 s and 90% of the taps failed. Three of eight ledger partitions did not recover. One had its loop 96% busy for over three minutes, also after the load had ended,
at about 1,000 decisions a second and with receipts after 74 s. One cycle of its task queue grew from 20 to 500 ms in 80 s, while its backlog of submissions did not grow.

## Cause

A computation that misses the history runs again after the read. `take_voided_spends` read the spends of its page in a plain stream, which stops at the first miss. A page of 512 spends that were no longer in memory therefore ran 513 times.

The check for consumed coins had hidden this, because it read all spends of the page together. [An optimization](ledger-loop-under-failed-taps.md) made it skip the spends whose coins are untouched, which is nearly all of them.

Each repetition takes one cycle of the loop's task queue. Once 512 cycles outlast the gateway's timeout, the gateway asks again and gets other spends, while the old query continues. Each further query lengthens the cycle.
These queries are outside the query budget, and a submission that needs history waits for whole cycles too.

## Fix

`VoidedSpends.findSpends` loads the page in one round. The gauge `signonce_ledger_repeated_computations` counts all repetitions, and `VoidedSpendListTest` requires 1 for a full page after a restart, where the old code has 512.
No decision and no stored byte changes.

## Measurements

A variant of `FailedTapBenchmark`, which is not in the repository, listed 200,000 voided spends with a heap of 2 GB. Then 96 callers asked for full pages for 60 s, each with a pause of 1 s, and returned none.
Four others submitted bundles of 100, one at a time. It ran at 5-of-7 on six cores of a busy Zen 3 machine, once before the fix and twice after it. The cells are ranges over intervals of 10 s.

| | Before | After |
|---|---|---|
| Spends handed out a second | 0: all 1,440 queries timed out | 20,700 to 30,000, no timeout |
| Certificates a second, from 6,500 to 7,600 without the queries | 280, falling to 40 | 2,600 to 4,100 |
| Mean time to a receipt | 1.4 s, rising to 13 s | 89 to 143 ms |
| Loop busy | 86 to 94% | 50 to 62% |
| Loop busy in the 30 s after the last query | 83 to 95% | 11 to 13% |

In a profile of the old code, these queries were 95% of the loop. In the [next full-size run](../measurements/where-the-time-goes.md#run-8-ten-minutes-at-the-peak), they were 79% of three collapsed partitions' loops.
It cannot explain the [fourth run](late-partition-stayed-late.md), which preceded the optimization.

## Other computations that repeat often

I logged each computation of the ledger's tests that ran 16 times or more. That finds only what those tests exercise.

| Computation | Why it is unchanged |
|---|---|
| `get_early_reversals` reads one block at a time | It is inside the query budget, and serves only networks that began under rules version 1 |
| Loading the newest batch | It runs once, at a start |
| Replaying the log | It runs only at a start, and each repetition continues after the last applied command |

## Wrong guesses, and one option not built

- Repeated reversals of returned spends, the gaps of hot locks, and prefetching for the whole backlog were the first suspects. The reproduction needs no repeated submission and no backlog.
- A reading thread of their own for the pages, apart from the submissions', gave 3,450 to 4,270 certificates a second against 3,660 to 4,130 in a simultaneous run. The history was in the page cache. A slow disk was not measured.
