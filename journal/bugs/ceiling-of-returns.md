# A partition returned only 10,000 failed taps a second

**How it showed.** A run of two lanes [returned 473,157 of 2.77 million failed taps late](late-returns.md#still-open). A site was lost from 170 to 230 s, and the load ended at 260 s.
Even then, each ledger partition returned at most about 10,000 taps a second.

## The gateways' pacing set the rate

An overdue backlog got the *required rate* and no more, also on an idle network: its size divided by 2 × (48 s − its age). The fullest list of any partition counts as an age, and 78% of 262,144 entries is 37 s.
A list of 205,000 thus drains at 205,000 / 22 s. A backlog that was *not* overdue got its size divided by 15 s, so becoming overdue lowered the rate.

The prediction uses only that formula and the sizes of the two lists. All figures are for partition 0 / partition 1, and the rates are in thousands a second.

| Seconds | Listed, thousands | Predicted | Returned | Loop busy | Decisions `voided` | Of those, repeated |
|---|---|---|---|---|---|---|
| 240 to 250 | 91 / 246 | 15.2 / 41.1 | 10.6 / 9.8 | 80% / 77% | 15.5 / 7.9 | 9% / 6% |
| 250 to 260 | 126 / 223 | 8.8 / 15.5 | 9.0 / 10.2 | 81% / 80% | 12.7 / 9.3 | 2% / 14% |
| 260 to 270 | 148 / 210 | 7.7 / 10.9 | 6.1 / 9.5 | 72% / 79% | 8.3 / 11.0 | 15% / 18% |
| 270 to 280 | 167 / 207 | 8.3 / 10.2 | 7.6 / 10.3 | 79% / 76% | 13.8 / 12.5 | 23% / 18% |
| 280 to 290 | 194 / 187 | 7.8 / 7.5 | 8.6 / 9.7 | 83% / 62% | 15.6 / 6.9 | 30% / 16% |
| 290 to 300 | 204 / 149 | 9.6 / 7.0 | 8.8 / 6.6 | 82% / 50% | 14.1 / 3.4 | 40% / 17% |
| 300 to 310 | 183 / 113 | 6.4 / 3.9 | 8.9 / 4.2 | 62% / 40% | 9.7 / 0.9 | 47% / 20% |

From 260 to 300 s the formula is right within 30%. Later the true age exceeds the one that the list implies. The repetitions are the decisions minus the returns and the growth of the list.

## The ledger's loop was just behind it

While payments ran, the formula allowed more than the ledger did. Partition 0 had three cores, and from 270 to 290 s its loop ran 81% of the time and waited for a core for another 13%.
The gateways' loops were 18 to 28% busy. In the profile of 230 to 290 s, reversals took 41% of the ledger's loop, certificates 36%, and queries of spends 10%.

A growing share of those reversals were repetitions. Each gateway of that lane held 8,000 to 16,000 open requests and submitted about 5,700 a second, oldest first. So it submitted many reversals just before the 2 s of their requests ended.
The terminal got `overloaded`, and any other gateway that it then asked submitted the reversal again. This is inferred: the metrics do not show where a repetition came from, and partition 1 had 16 to 20% without such a queue.

## The fifth full run

That run ended on a generator's error at 450 s, so it has no checker's report, and no return is known to be late. It predates these fixes. The samples point to two of its eight partitions. The figures are for 360 to 420 s.

| Partition | Listed | Returned/s | Mean time on the list | Receipt | Settled/s | Loop running, and waiting for a core |
|---|---|---|---|---|---|---|
| 1 | 200,000 | 4,100 | 49 s | 10 to 11 s | 50 | 78% and 15% |
| 6, after two power losses | 130,000 | 3,000 | 44 s | 15 to 16 s | 60 | 68% and 21% |

The gateway that I read in each of those lanes had its queue full at 8,192, so terminals held further reversals. With a deadline of 60 to 90 s, many of those returns were probably late. The other six lists held at most 61,000.

**The pacing was not the limit there.** The loop was full at 6,000 to 9,000 decisions a second, against about 25,000 in the run of two lanes. Only partition 0 was profiled, so I do not know where that time went.

## Fixes

`ReturnRateTest` runs production gateways and a production ledger in simulated time, with one seed. Each of its tests fails without its change.

| Change | Case | Before | After |
|---|---|---|---|
| While no gateway is congested, overdue returns exceed the required rate for as long as they cause no queue | Time to return 6,000 overdue spends | 17 s | 4 s |
| A full batch prefers the reversals that have waited less than 2 s minus twice the last batch's latency | Requests answered with a receipt, of 50,000 in 5 s, with receipts after 0.8 s | 18,948, for 39,816 operations | 32,648, for 34,696 |
| A spend waits for others only if its gateway has started a round within the last interval | A single failed tap | About 3 s | Under 1 s |

The last change keeps the batching: a gateway still starts at most one round in 3 s, unless it is full or overdue.
A first version counted each interval from the last round. That raised the requests for a race to 25.6, above the limit of 25 in `ReturnCostTest`.

## Wrong guesses

- The page of 512 spends, five times a second, gives three gateways 7,680 a second, which is near the observed rate. But the profile shows that nearly all returns came from the gateways' own memory.
- The window of 4,096 spends allows 10,000 a second if a return takes 1.2 s. It may have mattered while receipts took 0.6 to 1 s, but the rate stayed the same at 0.25 s.

## Still open

[Later changes](ledger-loop-under-failed-taps.md) removed the second item and most of the last.

- **None of this has run on real machines, and it would not have made that run correct.** Partition 0's loop was full until the deadline, so only the avoided repetitions add capacity there: by the profile, at most a sixth.
  More taps can still fail in an outage than return in two batches, and `ReturnDeadlineTest` keeps that expected failure. More partitions raise the limit.
- The largest single item in the loop is `ReleasedTaps.listAffectedSpends`, at 13%. It resolves the locks of every reversal again, to find the few whose coins are consumed. The operation could report that itself.
- While a list has due spends, its gateways return none from their own memory, and each takes at most 2,560 a second from the list. That is the next limit after a ledger's restart, or for spends older than 35 s.
- One list above 62.5% makes the gateways of *all* lanes overdue, and an overdue gateway starts a round every 200 ms. In the fifth run, partition 1 was above that for most of the time from 150 s, and the lists of partitions 0, 4 and 5 later held only a few seconds of returns.
  I did not measure what those small rounds cost the payments.
