# The messages of one gateway, and calls that follow the batch interval

## Problem

On real machines, eight lanes at 120,300 taps a second had a success of 0.54 to 0.89, and less later. Two lanes with the same load for each gateway had been stable. A gateway's packets all pass one
user-space thread, the tunnel, and the calls between gateways seemed to grow with the lanes. These are medians over the machines, from one run of each size:

| | 2 lanes | 8 lanes, end of the ramp | 8 lanes, 10 to 40 s | 200 to 260 s | 400 to 460 s |
|---|---|---|---|---|---|
| Accepted payments a second, each gateway | 5,300 | 4,100 | 5,400 | 4,800 | 2,700 |
| Packets a second, each way | 16,000 | 16,600 | 20,300 | 20,000 | 18,900 |
| The tunnel's CPU time | 64% | 71% | 75% | 77% | 71% |
| HTTP requests a second | 570 | 570 | 930 | 1,290 | 1,370 |
| Forwarded payments a second | 560 | 1,020 | 1,590 | 1,000 | 720 |
| Fsyncs a second | 400 | 600 | 490 | 390 | 220 |
| Outbox stage, which involves only gateways | 22 ms | 27 ms | 31 ms | 28 ms | 39 ms |
| Quorum stage | 43 ms | 51 ms | 83 ms | 117 ms | 130 ms |
| A guarantor's group commit | 3 ms | 9 ms | 15 ms | 25 ms | 28 ms |

**The first guess was that the gateways' packets caused the failures. Most of the delay was at the operators.** The quorum stage grew by 40 to 87 ms, and the outbox stage by 6 to 17. Nor did the time to a quorum follow a
gateway's own load: in one lane it was 115 ms at 1,380 payments a second and 105 ms at 9,400. The event loops of three sampled guarantors went from about 40% to about 70% busy while their tables grew.

## The budget

Calls a second that one gateway sends plus those that it receives, at 5,000 taps a second, 36-of-60 and batches of 20 ms, without a fault. A call is one packet each way, or more if it is large.
The figures are calculated from the intervals in the code, and checked against `LaneMessageTest` at 2 and 8 lanes where it has that traffic. An arrow shows this change.

| Kind | 2 lanes | 8 lanes | 16 lanes | Rule |
|---|---|---|---|---|
| Terminals | 5,000 | 5,000 | 5,000 | Each also costs a pure acknowledgment each way. HTTP hedges add up to 870 in a slow network |
| Votes | 2,000 | 2,000 | 2,000 | 40 operators for each batch. A batch with a payment of another lane costs twice as much |
| Forwards | 370 → 100 | 860 → 610 | 930 → 850 | At most 250, and now 50, to each lane. The figures are for the HTTP terminals alone |
| The same, with 2,000 payments forwarded | 500 → 100 | 2,700 → 700 | 3,500 → 1,500 | |
| Payment ID questions | 100 | 700 | 1,500 | One for each batch and home |
| Agreements | 400 | 660 | up to 1,000 | Four for each round of a member. 2 and 8 lanes are simulated; real fsyncs suggest 800 at 8 lanes |
| Outbox copies | 100 to 200 | the same | the same | To both peers after a late write |
| Health reports | 160 | 160 | 160 | Plus 2 to 10 broadcasts a second from each gateway with a reduced weight |
| Outbox heartbeats, copies of payment IDs, status polls | 90 | 100 | 100 | |
| Ledger: bundles, and polls of the registry and the time | 65 | 65 | 65 | |
| Watchtowers | 105 | 105 | 110 | Two reports for each batch, and a poll of each watchtower |
| Keepalives | up to 380 | up to 380 | up to 380 | 5,700 connections, each after 15 s without data |
| Fsyncs | 400 | 600 | up to 850 | Three for each round of a member, and about 100 for the outbox |

So the calls between gateways were about a quarter of a gateway's calls at eight lanes, and over a third with many forwards.

## Why SDK taps were forwarded

From 10 to 40 s, about 14% of the taps were forwarded although they came from an SDK terminal. The first estimate, a third, counted the HTTP terminals' forwards and hedges too.

Weights account for them. One gateway was down, and six whose hosts withheld 15 to 35% of their CPU time served 1,400 to 3,900 taps a second each. Gateways on good hosts also had weights of 27 to 90 in single samples,
because each compares its tail latency with the lower of two noisy ones. A terminal reaches the lane's other gateways only through a standby.

A direct connection would triple the terminals' connections. It is also no longer needed for the packets' sake: the standby takes the terminal's packets in place of the lane's gateway, and its calls have a fixed limit.

## What each change gained

`LaneMessageTest`, one seed: 1,500 taps a second for each gateway of one site, each at a random lane's gateway. The figures are the calls that one gateway sends in a second. **Neither change has run on real machines.**

| Change | 2 lanes | 8 lanes |
|---|---|---|
| A forwarding call leaves once for each batch interval, to arrive 4 ms before the lane's next batch | 246 to 53 | 1,077 to 367 |
| **Not adopted, see below.** A member waits up to 1 ms for each other lane's question before it starts a round of agreement | 202 to 182 | 330 to 166 |
| The mean latency, with both | 77.9 to 78.9 ms | 78.5 to 80.1 ms |

A forwarded payment would wait for that batch anyway. A call that is over 4 ms late waits a whole interval, which on average costs as much as the same delay did before. Wall clocks that differ cost up to one interval.

A fixed interval of 20 ms between rounds was not tried. The payment ID has no such slack: at the end of the ramp, certificates already waited 1 to 8 ms for it.

## What failed

**The wait before a round of agreement, together with the new forwards.** `ThreeSiteFaultTest` then failed its case of a starved gateway whose peer loses power, which allows about 65 failed taps. These are the failures in its first 3 s:

| Seed | Neither change | Only the forwards | Only the agreements | Both |
|---|---|---|---|---|
| 1, which the test uses | 35 | 9 | 27 | 115 |
| 2 | 89 | | | 9 |

The case varies more between seeds than between these builds, and seed 2 exceeds the limit without any change. So these runs neither show a regression nor rule one out, for either change. Only the forwards, which gain more, were adopted.
The other change needs a comparison over many seeds.

**Comparing a gateway's tail latency with the recent peak of its peers'.** In `ThreeSiteFleet`, the votes were 40 ms slower and every gateway lacked 15% of its CPU time, in slices of up to 80 ms. Each run has 6,500 taps, and
the HTTP terminals and hedges explain about 700 forwards.

| The peak falls by | Forwards, seeds 1 and 2 | Failed taps |
|---|---|---|
| No peak | 1,192 and 1,140 | 45 and 59 |
| 40 ms a second | 967 and 1,004 | 28 and 60 |
| 16 ms a second | 773 and 773 | 61 and 45 |

It ends most of the needless moves, but saves no tap. And after one stall of both peers, a gateway that is really starved would keep its payments for several seconds. So weights still vary among equally slow gateways.

## What stands in the way

- The guarantors' commits, as above.
- Questions about payment IDs, and forwards, still grow by one call for each lane and batch. At 16 lanes they equal the votes.
- Agreements still cost up to 250 rounds a second at each member, with three fsyncs each.
- A backup gateway pays 40 calls for each batch that has one payment of another lane. One asked each operator 74 times a second for 47 batches.
- HTTP terminals get no advice about hedges. In the slow network, their hedges and retries raised their requests from about 500 a second to 1,370.
