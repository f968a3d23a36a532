# One admission rule

This replaces [flow-control.md](flow-control.md), and the reserved share of [returns-through-any-gateway.md](returns-through-any-gateway.md#the-share-in-an-overload).
[The manual](../../docs/gateway.md#overload) describes the result.

Unless a section says otherwise, figures are from `TerminalFleet` in virtual time, **one run each**. Runs of it differ by about a tenth after any change.
*Gateway-bound* and *guarantor-bound* name the tier whose simulated CPU is the bottleneck. The vote path and the terminals' hedging changed during this work, so
"before" and "after" also contain those changes.

## Problem

| Symptom | Cause, from the code and the simulation |
|---|---|
| On real machines, terminals refused eight taps on advice for each one that timed out | The advisor multiplied the share by the success ratio in every period. Failures that fewer taps cannot cure therefore drove it to 5%. A stall of 200 ms caused advice |
| A network that was short of CPU accepted almost nothing | A window never fell below 1,024 payments, which at a capacity below 3,400/s is more than the deadline. Batches never waited more than 30 ms |
| Goodput fell to 18,000/s once returns had priority | A congested gateway started rounds of about 16 returns, each with the fixed cost of a whole batch. Their share doubled every 0.5 s, and the advisor then returned to a peak throughput that no longer existed. This is inferred, and was not profiled |
| The median tap waited 15 ms for its batch | Three waiting payments already selected the longest interval |

## Design

- **The rule.** A payment starts if running payments / recent throughput is within 70% of its remaining time. Each payment has its own limit, so one pass from the
  oldest gives first-in-first-out for a short backlog and newest-first in an overload.
- **The advice** is capacity / demand. Only the rule's refusals start it, and then it steers by the queueing delay, so that few taps fail.
- **Returns** have one rate for each gateway: the spare capacity, or a reserved ratio that grows with their age.
- **Batches** start every 10 ms, and every 20, 40 or 80 ms as queues grow.

A refused tap needs a vote round for its return, as an accepted one does, and ledger work besides. So giving returns priority over *arriving* payments never
shortens the backlog. Only the advice does. That is why the reserved ratio exceeds one half only while the advice can still fall.

## Results in the simulation

| Case | Before | After |
|---|---|---|
| Three times the capacity for 10 s, gateway-bound: goodput / capacity | 0.63 | 0.79, 0.87, 0.88 and 0.90 for four lengths of the normal load before it; [finally](#six-starved-cores) 0.77 to 0.79 |
| The same: success in the third second after it ends | 0.84 | 0.984 to 0.998, and 1.0 from the fourth |
| The same overload, guarantor-bound: goodput; unreturned taps at its end | 1.00; 2,700 | 1.05; 200. The guarantors' simulated cost was calibrated again in between |
| The same if every terminal ignores the advice: goodput | 0.94 | 0.93, and about 50,000 returns are late in both |
| All guarantors pause for 200 ms: success in that second and the next | 0.89, 0.975 | 0.96, 1.0 |
| All guarantors pause for 1 s: success in the three seconds after it | 0.25, 0.52, 0.90 | 0.34, 0.71, 0.98 |
| All gateways pause for 3 s, gateway-bound: the same | 0.33, 0.78, 0.95 | 0.32 to 0.34, 0.62 to 0.997, 0.999 to 1.0 |
| The guarantors' capacity falls to about 130/s: goodput from the third second | 0 to 29/s | 99 to 202/s |

| Change | Its own gain |
|---|---|
| No advice for 2.5 s after a stall | After a pause of 1 s, success in the third second went from 0.79 to 0.98 |
| Reversals wait up to 1.5 s for their budget, and the rule applies from a delay of 60 ms (two changes, measured together) | After the gateways' pause, success in the second second went from 0.35 to 0.85 |
| Every reply carries the advice, so a terminal follows it from its first failure and not its second | Gateway-bound goodput from 0.78 to 0.86, and a third fewer failed taps |
| A throttled terminal asks its second gateway | None in these runs. `PaymentDispatcherTest` shows the case |
| The least limit falls to a quarter while payments are late | Starved goodput from 7 to 130/s to 99 to 202/s |
| Rounds of returns every 600 ms and not 200 ms | Not measured by itself |

## Real processes

`gates.json` with 45 s of warm-up, on 32 otherwise idle cores that also ran the load generator, at f6941853. **One run each.**

| Least batch interval at 30,000/s | p50 / p99, ms | Batch wait p50, ms | CPU, µs: total, gateways, guarantors | Host's wait, s |
|---|---|---|---|---|
| 10 ms | 40 / 66 | 4.6 | 496, 123, 200 | 3 |
| 20 ms | 54 / 82 | 8.5 | 486, 112, 199 | 104 |

20 ms saved 2% of the CPU time for 14 ms, so the default is 10 ms. Near the capacity both reach 40 ms. The capacity was not compared.

| Offered, in one run | 30,000/s | 45,000/s | 60,000/s | 75,000/s | 150,000/s for 20 s | Then 35,000/s: 2 s, 2 s, 8 s |
|---|---|---|---|---|---|---|
| Accepted within 300 ms, per second | 29,974 | 42,024 | 28,439 | 27,330 | 29,000 | 24,775; 31,297; 34,993 |
| Success | 1.0 | 0.935 | 0.25 | 0.18 | 0.09 | 0.18; 0.67; 0.88 |

The checker found no violation, and nothing was unsettled. The longest wait for a return was not read. **That misses both targets:** the goodput is about 0.7 of a capacity near 40,000/s, and
the recovery takes over 4 s. Of 364,000 failed taps, 214,000 timed out. The advice had counted only refusals, so its target delay kept rising while the latency's tail failed taps.
Timeouts now reset that target, and it starts at 50 ms and not 70. That change was not measured on 32 cores.

Two faults appeared only on separate machines, with a 36-of-60 committee:

| Fault | Cause | Fix |
|---|---|---|
| Six minutes after an overload, 160,000 taps were not returned, and gateways returned 49 a second | The ledger's list was full. Terminals repeated 6,600 refused reversals a second, which saturated the ledger, and its latency held the returns at their least rate | Only the guarantors' latency lowers the rate, and `ListingLimiter` refuses the repetitions at the gateway. Tested with a slow ledger, but not with a full list |
| A gateway whose host withheld half of its CPU time accepted 428 of 6,500 taps a second | The rule assumed that a request's wait repeats at six later steps, as it does in the simulator's single queue. A late batch was also limited to a third of the window | The measured latency overrides that assumption, and a late batch may be larger |

### Six starved cores

A 3-of-4 committee with 18 nodes, and the generator with 3,000 terminals, shared six cores from a cold start. The load was 21,000/s for 30 s, and then 4,000/s. **One run each.** The second run also
has the smaller least limit, and its cores were evidently faster, so the rows do not isolate the ratio.

| Largest reserved ratio | Success at 7,000/s before | Goodput in the overload | Failed taps | Late returns | Longest return, batches | Success 4 to 12 s after |
|---|---|---|---|---|---|---|
| 1/2 | 0.18 | 400 to 3,700/s | 229,000 | **15,812** | 17 | 0.36 |
| 5/2 while the advice can fall | 0.998 | 1,100 to 1,800/s | 450,000 | 0 | 9 | 0.96 |

The deadline of returns is a promise, so the higher ratio stays. It lowered the gateway-bound goodput in the simulation from 0.90 and 0.79 to 0.79 and 0.77. It also kept success at 0.62 after an overload
by terminals that ignore the advice, so it now pauses once the advice has been at its minimum for 2 s. That pause was tested only in the simulation.

Both runs are far from the target. Most failed taps timed out at the terminal, whose generator shared the cores. A gateway does not see such a timeout, so its advice stays too high.

## Tests that this change eased

The commit that introduced the rule eased three tests without saying so. A review found them, and two had hidden faults.

| Test | How it was eased | With the earlier parameters | Now |
|---|---|---|---|
| `LoadAdvisorTest`, late terminals | Lags of 1 and 2 s became 0.3 and 0.6 s | 10,530 refusals at 1 s (limit 3,950); a goodput of 177,360 at 2 s (limit 190,000) | It runs all five lags, and passes after the first two fixes below |
| `FlowControlTest`, lost quorum over slow links | `ask_all_guarantors`, and a guarantor cost of 4,000 for 3,000 | Success 0.9855 (limit 0.99) | The default configuration and 3,000: success 1.0 after the third fix |
| `AdmissionControlTest` | Its control, that `isCongested()` can be true, was deleted | | A wait of 90 ms is the control. One timeout, the earlier control, no longer means congestion |

| Fault | Fix | Its own gain |
|---|---|---|
| A terminal that had not yet heard the advice counted as ignoring it, so the share fell to 5% where 33% was right | It counts so only after 2 s of advice | Goodput at a lag of 2 s from 177,360 to 192,750 |
| The probe ran up to 25% ahead of the throughput, which became an overload for the length of the lag | Near the last saturated throughput it leads by 5% | Refusals at lags of 1 and 2 s from 10,860 and 12,110 to about 0 and 1,000 |
| The last timeouts of an outage restarted the advice one period after it had ended, for 2.5 s | Timeouts do not count for 400 ms after an outage | The success above, measured together with the other two |

The first two gains are from a separate model of the advisor and the test, which reproduced both failing figures exactly. The gateway-bound goodput at three times the capacity
is now 0.85 and 0.75, against 0.79 and 0.77.

Two differences from the earlier tests remain. The other guarantor-bound cases keep `ask_all_guarantors` and the cost of 4,000, because their load is stated relative to a calibrated capacity.
And `LoadAdvisorTest` now bounds the goodput and the refusals, where it bounded the share: 33 to 37%, and never below 32%. The advisor would miss that, because it drains a queue
with a lower share, down to 27% at a lag of 2 s in the model.

## Refusals at full size

**One run** of a 36-of-60 committee with 18 gateways, before the fixes above. Rates are per second, for the whole network.

| Interval | Taps | Failed taps | Of those, ended by a refusal | `overloaded` answers of gateways | Accepted after 200 ms or more |
|---|---|---|---|---|---|
| 60,000/s, 15 s | 58,892 | 59 | 5 | 177 | 142 |
| 120,000/s between two bursts, 5 s | 114,741 | 986 | 58 | 536 | 1,117 |
| 120,000/s with two bursts of 1.3 times, 20 s | 121,940 | 2,049 | 79 | 1,276 | 1,937 |

- **Refusals ended only 4 to 6% of the failed taps at 120,000/s.** The others timed out or were accepted late.
- **The refused requests had little time left.** `CommitteeLoad` refused them, not the bound on memory or on the arrival wait. Of 368 logged refusals, 94% came within 40 ms and one after 80 ms.
  A request with a full timeout waits about 170 ms before that rule refuses it. So these were hedges, or taps that were sent late. The log does not distinguish them, and it holds only one line a second.
- **The first delay is mostly outside the gateways.** Their logs hold almost no payment that took 200 ms, although 1% of the taps did and as many failed. Lag in the generator, its terminals' logs and
  retransmissions by TCP all fit. Which of them it is was not measured.
- **The rule had one fault.** A single payment that ran 60 ms longer than the fastest one counted as a queue, and each gateway had about four conflicts a second that took 80 to 180 ms. The rule then took the demand for
  the capacity, and refused hedges with 110 ms left where payments took 75 ms. It now ignores the oldest 2% of the running payments. `CommitteeLoadTest` shows the case; the gain at full size is not measured,
  and between bursts it cannot exceed about a third of the failed taps.

A healthy gateway also refused up to 22,000 requests a second while one peer was dead and the other's host withheld 51 to 67% of its CPU time. Its stage means of 130 to 225 ms cover only accepted payments.
Every acceptance needed the slow peer, and the log shows 230 ms for the outbox or the payment ID alone. When it started only about 120 payments a second, two thirds of them still missed the deadline. So the rule was right
that most would be late, and it is unchanged. **Nothing relieves such a peer:** the other lanes' advice keeps the terminals at 100%, and the peer itself refused 8,500 requests a second while it accepted 2.

## Wrong guesses

| Guess | What happened |
|---|---|
| Advice speeds up the recovery from a stall if it follows the capacity | Before a stall the throughput is only the demand. Advice at that rate keeps the shoppers' retries alive, and they keep the advice alive |
| The capacity is the throughput when refusals begin | The onset wastes work, so the estimate was a third of the truth, and goodput fell to 0.61 |
| A window from the latest round trip is enough | The first payments after a delay have a long latency and few others beside them. It refused 108 of 1,000 payments that all had time |
| The least window can ignore a payment's remaining time | With timeouts of 150 ms it started the oldest payments, and 117 of 800 succeeded |
| Urgent returns need a least rate of their own | Idle gateways then filled the guarantors' queue, and no payment succeeded after the overload |
| Fair shares suffice within a limit that varies | A flooding merchant's newer payments overtook another's once that had waited |
| A slower decay of the capacity, or a target delay of 35 ms, raises the goodput | 0.76 to 0.87, and 0.80 to 0.87 |

Returns do not travel in the payments' vote batches. At 0.2% aborted taps their rounds are now about a twentieth of all rounds (calculated), and sharing needs a new vote message.

## What stands in the way

- **The onset.** Each terminal must fail one tap before it follows the advice. A gateway-bound network accepts about a sixth of its capacity in that first second, and must return its failed taps too.
- **Terminals that ignore the advice.** A gateway-bound network spends all its time on reading their requests, and still collapses. A guarantor-bound one keeps its goodput, but cannot vote for every return in time.
- **A draining ledger backlog fails taps.** After an outage of 12 s at 70% of a gateway-bound capacity, success was 0.13, 0.11, 0.16, 0.47, 0.68 and 0.95 in the following seconds.
  `PartitionSubmitter` resumes with 256 calls in flight, and does not yield to payments.
- **A capacity that returns eightfold** takes the advice about 6 s to find, because each probe waits for the terminals.
- **The code did not shrink.** The replaced classes had about 850 lines, and `admission/` with `PaymentQueue` has about 1,040.
