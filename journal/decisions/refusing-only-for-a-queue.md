# Refusing only for a queue

This changes the prediction and the advice of [admission-rule.md](admission-rule.md). [The manual](../../docs/gateway.md#overload) describes the result.
Simulated figures are **one run each**, and other changes to returns and to the terminals' hedging landed between some of them.

## Problem

Gateways of a 36-of-60 network refused taps while half idle. These are five-second means of one gateway in each of two [full runs](../measurements/where-the-time-goes.md):

| Run | Withheld by the host | Accepted/s | Refused/s | Advice | Mean latency, ms |
|---|---|---|---|---|---|
| 3 | 30% | 6,549 | 1,553 | 5% | 155 |
| 3 | 45% | 920 | 7,382 | 5% | 207 |
| 3 | 61% | 85 | 2,325 | 5% | 218 |
| 4 | 2% | 5,628 | 4,182 | 5% | 180 |
| 4 | 33% | 208 | 14,222 | 5% | 204 |

The latency was the same at 85 as at 920 payments a second, so the load did not cause it. But the rule's limit was *throughput × 70% of the time left*, with a throughput of *running payments / mean latency*.
Once the mean latency exceeded about 180 ms, for any reason, each round trip multiplied the limit by a factor below one. Three other effects added to that:

- The same mean doubled the batch interval, which added 10 ms to it.
- One stall raised the mean wait of requests, and the rule multiplied that by six.
- A terminal follows the advice only after one of its own taps has failed, and another lane's advice hides it. The advisor took all others for terminals that ignore it, so any advice fell to 5% and needed over 2 s to end.

## Design

| Question | Signal | Why |
|---|---|---|
| Do the guarantors or the workers have a queue? | The latency from a batch's start to its quorum. Any round within 120 ms raises the limit | A queue delays every round, and a stall only some |
| Has the event loop a queue? | The share of requests that find it free, and their wait | That share is its idle time, also when the host withholds CPU time. Real gateways had at least 0.41 with 60% withheld |
| Do the later stages count? | Only while the loop is saturated | Otherwise their time is that of the peers |

`StarvedLaneTest` has one lane in three sites, 780 taps a second and 80% retries. Its hosts withhold half of the time in slices of 5 to 100 ms. Real hosts later proved milder: at 40% withheld, 1.3% of the wake-ups were 20 ms late.

| Case | Before: failed taps; refusals; p50 / p99, ms | With the first version of the new rule |
|---|---|---|
| A quarter of the operators starved | 0; 0; 76 / 115 | 0; 0; 75 / 119 |
| All gateways and six operators starved | 96 of 4,753; 872; 134 / 261 | 13 of 4,688; 77; 125 / 260 |
| The second after that | 0; 68 / 99 | 0; 64 / 90 |
| The first second without one site's operators | 16 of 786; 216; 139 / 256 | 0 of 780; 3; 114 / 221 |

The remaining refusals were of requests with less than 100 ms left. With one dead and one slow peer, 15 of 3,124 taps fail. The old rule ran that case only with a still slower disk, so there is no comparison.
**The simulation never showed the real collapse** from starved gateways alone; `CommitteeLoadTest` shows its mechanism with a slow peer.

## The first version failed on real machines

Three lanes with four cores for each gateway had a success of 0.3 to 0.7. Repeated requests kept the machines 80% busy, and threads waited for cores. Requests therefore waited 4 to 7 ms, which counted as a saturated loop,
and one gateway accepted 355 payments a second while it refused 6,870. Refused hedges started the advice. These changes followed:

| Change | Its own gain |
|---|---|
| Saturation needs a sustained wait of 9 ms. Before that, batches grow to 40 ms | `CommitteeLoadTest` shows the case. Not isolated on real machines |
| Requests with less than 200 ms cause no advice | `AdmissionControlTest` shows the case |
| Terminals count as ignoring the advice only while the queue lasts | In `LoadAdvisorTest` the advice is 100% two seconds after the last refusal, against 26% |
| A terminal that states no share gets its refusal just before the deadline | One request for a refused tap, against about four (calculated from the batch interval) |

## Two lanes on real machines

The next run had these changes, but also six cores for each gateway and far fewer repeated requests, so it does not isolate them. At 30,000/s without a fault, the means were 9 to 11 ms for the batch and 37 to 50 ms for the quorum,
against 16 to 19 and 62 to 98 before. Gateways still refused 0.2 to 7% of the requests. Their batch interval stayed at 20 ms, which a limit in force would have doubled, so these were probably requests with too little time left.

**The loss of a site still failed:** the success was 0.06 to 0.11. Exactly 36 operators were usable, and each round asked all of them. Three had 50 to 58% of their CPU time withheld and 10 to 14% idle. They answered in 77 to 122 ms, and
the quorum took 140 ms. In one lane, the rounds of overdue returns then replaced nearly all payments. The operators' load therefore never fell, and the run does not show whether refusing shortened their latency.

## What failed

The goodput is that at three times the capacity, as a share of the capacity. The old rule had 0.82 to 0.85 when gateways were the bottleneck, and 1.02 when guarantors were.

| Attempt | Result |
|---|---|
| Only minima, also for the wait of requests | Gateway-bound goodput of 0.50 and 0.00. A loop at its limit still has moments without a wait, and a minimum shows a rise 0.3 s late |
| Only the vote stage, less a multiple of the wait | The vote stage showed a capacity of 1,500/s where 580/s was true, because most of the work follows the quorum. No recovery from a pause |
| The highest *running payments / latency* of any payment as the capacity | Guarantor-bound goodput of 0.80 to 0.88. A fast round has had the other gateways' share of the guarantors |
| Advice only after failures | A gateway fell 300 ms behind before it advised, and then took all requests for the backlog of a pause. Goodput 0.00. A growing queue now starts the advice |
| Advice 0.5 s after a pause, not 2.5 s | Success in the third second of 0.69 to 0.96, against 0.57 to 0.999 |
| Returns that yield only to a standing queue | Their bursts failed 3 to 21% of the taps after an overload. They now also yield to the mean delay of the votes |

## The quorum's latency

I had expected the choice of operators to matter most. The samples show otherwise. On gateways whose own host was calm, the quorum took 40 to 50 ms at the median and at most 65 ms at the 99th percentile, although some
operators were starved. The stage reached 100 to 125 ms only on gateways that were starved themselves. Two to six rounds a second hedged, which cost about one vote for each tap. So the spares and the hedge delay are unchanged.

| Option | Decision |
|---|---|
| Send to the slowest operators first | Built. A batch of 134 payments is 2 MB, which takes a tunnel about 7 ms, so by calculation this gains up to 3 ms. Not measured |
| Batches every 10 ms | Not built. It gains 5 ms, and doubles the packets, which are what a gateway's tunnel lacks |
| Validate during the vote request | Not built. It gains 2 to 3 ms, but the request would lack the hints that save a guarantor a third of its verification, and each forgery would reach 39 operators |
| Smaller entries | Not built. A tap takes 15 KB, or 375 B for each operator, because with 40 million wallets nearly every entry has a proof. Only the payee's 33 B repeat, and votes are a third of the tunnel's work |

## What stands in the way

- **Goodput in an overload of the gateways is about 0.8, not 0.9.** The first second gives 0.1 and the next 0.6, because each terminal must fail a tap before it follows the advice, and those taps must be reversed and returned.
  Success is 0.88 to 0.94 in the third second after it, and 0.999 in the fourth, because the refused shoppers retry.
- **Terminals that all ignore the advice still collapse a gateway.** In `FlowControlTest` they send about 6.5 requests for each unit of capacity. Reading and refusing those takes more time than the gateway has, before any reversal.
- **The recovery from a pause of all gateways has a thin margin.** Its test passes with three of four seeds; the fourth has a success of 0.88. The share of 45% was chosen with that test.
- **A saturated link is invisible.** The gateway sees slow votes and refuses payments, although most packets are the terminals'. The simulation has no cost for packets.
- **The event loop's profile is flat.** A quarter of it is the kernel's, mostly for wake-ups, and no method takes more than 2%. Its time for a payment is unchanged.
