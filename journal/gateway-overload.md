# Admission control in the gateway

## Problem

At three times capacity, goodput must stay above 90% of capacity. The bottleneck may be the gateway, a guarantor or the
disk, so a fixed limit cannot be right. And a refusal is not free: the terminal must reverse the tap, and the gateway
then completes the spend, which together cost more than the payment.

The figures are from `OverloadTest`, in virtual time: guarantors that vote for 500 payments/s, and 1,500/s offered for
8 s, so at most 4,000 can be accepted.

## What was tried

| Step | Result |
|---|---|
| 1. Feedback: multiply the limit by the square root of target / lowest latency, every 100 ms | 3,384 accepted. The steady state was 98%, but the limit took half a second to react, and the queue built by then made every payment time out for 1.3 s |
| 2. While the latest payment is slow, also cap the limit at throughput times twice the target | About 3,900. But after the load dropped, **0** of 500 payments succeeded: 8,000 queued completions ran with a fixed window of 256 kB, over a second of guarantor time |
| 3. An adaptive window for completions | Recovered within 3 s |
| 4. A real cluster at 20,000/s on a machine that others had saturated | 499/s accepted. Latency was above the target whatever the limit, so the limit fell to its floor, batches shrank, and their fixed costs took what CPU there was |
| 5. Two tests for that: a 120 ms link delay, and a fixed cost of 8 ms per vote request | 1,336 of 2,000 and 1,003 of 3,000 accepted, where all could be |
| 6. No feedback on latency: limit = recent peak throughput times an allowed latency of 160 ms | 3,992 of 4,000 under overload; 1,651 of 2,000 with the delay |
| 7. Allow 180 ms | 1,996 of 2,000 |
| 8. Batches that grow under load (see gateway-batching.md), and a fixed cost per entry in the completion window | 2,000 of 2,000 and 3,000 of 3,000 |
| 9. The chaos workload, again on a saturated machine | With latency near 200 ms the limit decayed to 64 and refused payments that would have met 300 ms. The allowed latency became 210 ms and the floor 256. A later run still refused taps during short stalls at 5,200/s, so the floor is 1,024 |

The wrong guess in steps 1 to 4 was that high latency means a long queue. It may also mean a slow link, a cold JVM or a
starved machine, and then a lower limit only loses payments. The limit that shipped still decays when latency stays above
210 ms for a reason other than load, with a half-life of 3.4 s.

A slot is held until the work on a payment ends, not until its deadline. Otherwise timed-out payments would free slots
while they still occupy the guarantors.

## Fairness

A fixed share per merchant does not work with 14,000 merchants of which one may take 10%. The gateway uses the dynamic
threshold of shared-memory switches: a client is admitted while it holds less than eight times the unused part of the
limit. It needs one counter per active client and no configuration. With a merchant flooding at three times capacity,
another at a tenth of capacity had every payment accepted.

## On a real cluster

The simulation has no cost for a refusal at the gateway or the terminal, and that was the wrong guess. On an otherwise
idle 32-core VM, which also ran the load generator, with a 300 ms timeout (one run each):

| Version | Before the overload | Offered | Accepted within 300 ms | Success in the next 5 s, and after |
|---|---|---|---|---|
| ed7cb96 | 40,300/s | 180,000/s | 157/s | 0.89, 0.99 |
| 1ceca05, aligned tiers | 45,900/s | 150,000/s | 3,200/s (about 11,000/s at any latency) | 0.96, 0.99 |

Between them, four loops were closed together, so their separate gains are unknown:

- Terminals refuse taps themselves while their gateway refuses, so those need no intent, reversal or completion.
- A terminal resent up to 1,024 reversals every 20 ms as long as one succeeded. Its window now shrinks with each refusal.
- Terminals earn hedges only from fast payments. A hedged payment reaches a gateway that rarely talks to its shard.
- The gateway's own hedge delay may follow latency up to 150 ms.

That was still 7% of capacity. The counters of a third run showed why: 1.7 million taps timed out, and that first throttle
reacted only to refusals. The queues were in sockets and in the terminals, where no gateway sees them.

The throttle that shipped limits a host's undecided taps by the latency that the terminal itself sees, and counts
timeouts. The terminal also refuses before it issues an invoice, so a refused tap is never signed. `workloads/overload.json`
on a shared 32-core machine (`verify_us` 59), one run, with retries, status queries and a flooding terminal:

| Phase | Accepted within 300 ms | Success | p50 / p99 ms |
|---|---|---|---|
| 30,000/s | 27,600/s | 0.896 | 57 / 240 |
| 90,000/s | 55,900/s | 0.551 | 136 / 240 |
| 15,000/s, first 5 s | 16,500/s | 0.998 | 29 / 90 |
| 15,000/s | 15,000/s | 1.000 | 25 / 52 |

Reversals fell from 2.06 million in the third run to 52,000. The failures of the first phase were in its first 8 s, when
the JVMs were probably still compiling. Goodput under overload exceeds the 30,000/s that meets 0.999, because batches are
larger. So the offered 90,000/s is three times that capacity, but only 1.6 times the highest throughput.

Most of the excess is now refused by cooperating terminals. The gateway's own admission control, alone against clients
that ignore it, holds in simulation and did **not** hold on real processes at 150,000/s.

With this throttle, `workloads/chaos.json` at 5,200/s had a success ratio of 0.99999 (one run, 41 faults). Its warm-up,
which is not measured, had about 13,600 refusals for overload.

`OverloadTest` now runs at a capacity of 200/s, to be quick.
