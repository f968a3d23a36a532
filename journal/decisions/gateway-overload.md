# Admission control in the gateway

## Problem

At three times capacity, goodput must stay above 90% of capacity. The bottleneck may be the gateway, a guarantor or the
disk, so a fixed limit cannot be right. And a refusal is not free: the terminal must reverse the tap, and the gateway
then completes the spend, which together cost more than the payment.

The figures are from `GatewayOverloadTest`, in virtual time: guarantors that vote for 500 payments/s, and 1,500/s offered for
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

`GatewayOverloadTest` now runs at a capacity of 200/s, to be quick.

## Refusing only what would miss its deadline

The limit of step 9 applied whenever the latest payment took over 100 ms, and allowed 210 ms. Across three sites that was
always, and on one machine after every pause, so it refused payments that would have met 300 ms (full-scale.md).

Recent throughput is the capacity only while a queue stands. Since 15733e3 the limit therefore applies only after a 50 ms
window in which most payments took over half of the deadline. It starts at throughput times the whole deadline, and
shrinks only while it refuses and payments are late. A waiting queue with CoDel or LIFO order was considered and not
built: late refusals would cause hedges and repeated requests, and fair shares would need a queue per merchant.

The terminal's hedge delay became twice its mean latency. Its throttle now waits for 3 s of overload, because after a
stall it only delayed recovery. That costs up to 3 s of reversals, and `OverloadThrottleTest` measures from 2 s after that
onset, with a model queue of at most 1 s. In return `TerminalHostTest` builds its backlog from timeouts again.

## The gateway alone

All runs have `terminal_throttle` off unless stated, retries, status queries and a terminal that sends 5,000 forgeries a
second. One 32-core VM holds the nodes and the load generator. **One run each**; the last five with
`scripts/overload-series.py`. "Wait" is the time for which the VM's CPUs waited for the host.

| Commit | Before; offered | Accepted within 300 ms | Success in the next 5 s, and after | Wait s | Finding |
|---|---|---|---|---|---|
| 6feb777 | 45,000; 135,000/s | 3,200/s | 0.80, 1.0 | | Accepted taps took up to 830 ms, so the terminals' own log writes or loops were late. 17 load threads could issue 8,500 fsyncs a second |
| 8d1653a, before its rebase | 45,000; 135,000/s | 3/s | 0.01, 0.01 | | Growing heaps: 20 cores were in page faults, on memory that the VM had never touched |
| b11b5ee | 60,000; 180,000/s | 3,750/s | 0.96, 0.70 | 542 | Gateways admitted payments that they then timed out |
| b11b5ee, throttle on | 80,000; 240,000/s | 72,400/s | 0.98, 1.0 | 16 | 2,000 to 4,000/s until the throttle began, then 86,000 to 97,000/s |
| 6b8853a, nodes on 14 CPUs | 40,000; 120,000/s | 57,000/s | 0.98, 1.0 | 10 | |
| 6b8853a | 60,000; 180,000/s | 33,600/s | 0.94, 1.0 | 75 | One gateway accepted 15,000 to 20,000/s, but the terminals stalled for up to 0.9 s |
| 0f4ba9b | 60,000; 180,000/s | 69,200/s | 0.9955, 1.0 | 54 | |

Two more runs gave no result: one had wrong JVM options, and in one the host withheld the CPUs for 2,292 s.

- **Wrong guess: a refusal is expensive.** Decoding, authorizing and admitting took about a fifth of one core for all
  gateways together, in the first run. In the last, a gateway's event loop was 60% busy while it refused 49,000/s. No
  cheaper refusal was built.
- **Payments arrive with less time than the deadline.** A busy terminal has used half of the timeout before it sends. The
  limit allowed 300 ms, and ignored such timeouts as a client's own choice. Since 6b8853a each payment is judged against
  the time that it has left. That commit also raised the load threads from 12 to 21 and shortened the overload from 15 to
  10 s, so the separate gains are unknown.
- **A terminal's backlog paused it,** probably in the collector: a million pending reversals were dozens of objects each.
  They are byte arrays since 7b2945d, and the generator's largest lag fell from 907 to 291 ms.
- **A refusal started the reply's 40 ms timer,** after which the terminal sent every admitted payment of that request
  again. It no longer does. The gain was not measured.
- **Forgeries are cheap in slots and expensive in CPU,** because one spoils the batch verification of all others. Fair
  shares did not see that. Refusing a forging credential outright would let shoppers lock a merchant out, so it gets
  separate batches and a small limit: 60% of the flood is now refused unverified.
- **Congestion sustained itself** in a run at 96,000/s, below capacity: a fifth of the rounds were hedged, and the limit
  forgot its reduction after each 500 ms without a refusal. 0f4ba9b addresses both. That run was not repeated here.
- Starting the throttle at 5% failures, so that it takes over from the gateway, was rejected: one dead committee of
  twelve would then throttle the taps of the others.

The flood's first second cost about 40% of the honest taps of that second, probably for recompilation of code that had never
seen a forgery. That is **not fixed**. The flood now begins with the warm-up, so the workload no longer shows it.

In the last run no node exited with heaps of 1 GiB (2 GiB for the ledger), the largest resident set of a node was
1,310 MiB, and all 1.5 million reversals settled.

**What this does not show.** The same machine carries about 100,000/s when it runs nothing but the peak workload. So
180,000/s is three times the first phase but under twice that capacity, and 69,200/s is 69% of it. The load generator's
extra work takes part of the difference. (Repeated runs later put the capacity at 80,000/s, of which 69,200/s is 87%.) Terminals that do not throttle were not measured at 300,000/s.
