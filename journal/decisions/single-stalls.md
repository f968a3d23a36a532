# Why single stalls failed taps

**The target of 0.999 overall and 0.99 in every 10 s is not met.** Pauses, partitions and slow disks are hidden, but restarts on a shared machine still fail taps.

## Problem

`chaos` accepted about 95% of its taps in time, and nothing showed where the others spent it. With [stage timing](../../docs/benchmarking.md#stages) and the failures
of each second beside the faults, almost every failed tap fell into a fault of a **gateway**. Faults of guarantors, shards, the ledger and watchtowers failed almost none.

Two tools gave the figures below.

- `SingleStallTest` simulates 300 SDK terminals and three gateways in three sites with round trips of 20 ms, scripted guarantors, and one stall of 3 s. A tap usually takes 66 to 73 ms.
- Real processes ran on 12 cores of a shared Zen 3 machine: 3-of-4, one ledger partition, 1,000 to 2,500 taps a second and 2,000 to 6,000 terminals. **Each figure is a single run**,
  and other changes landed between the runs.

## Causes, and what each change gained

| Cause | Change | Gain |
|---|---|---|
| The load generator's HTTP terminals repeated a payment after half the tap timeout, which is 1 s in `chaos`, and stayed with a gateway that answered `unavailable` | The integration guide and that model hedge after 150 ms and move on after `unavailable`. **This changes the client model, not a server** | Real `chaos`: one pause and one partition of a gateway failed 138 taps before, and 0 after. That run also had the next two changes; p99 had been 1,050 ms, which is this cause |
| The outbox and the payment ID router trusted a stalled peer again every second. A slow local disk delayed every certificate, and was blamed on the peer | `WriteLatency`: a late gateway, or the own disk, only gets duplicate writes until one is in time | Simulated slow disk: mean 91 to 76 ms, maximum 182 to 126 ms. Pause, and a gateway cut off from all servers: 1 failed tap each, to 0 |
| One answer after more than 120 ms postponed a terminal's next hedge beyond the deadline, although only that gateway was slow | `HedgePolicy` postpones the hedge only if a recent hedge was slow too, and starts it earlier where gateways are distant | A gateway that slows down gradually: 132 failed taps of 1,609, to 18. With the two corrections below, 0. The slowest tap in a pause: 281 to 266 ms |
| After a gateway's restart, all terminals of a load thread repeat their TLS handshakes on that thread. `intent_log` rose from 5 ms to 100 to 200 ms, for the taps at healthy gateways too | With node faults, the generator uses a thread for each 1,000 terminals. **This changes the harness, not a server** | Real, one pause and two kills of gateways, 6,000 terminals on 1 and on 6 threads: 0.9888 to 0.9998, and 0.928 to 0.9985 in the worst 10 s |
| With one group, equally near standbys did not share a stalled gateway's terminals evenly | They are rotated by the terminal's random offset | Simulated pause at half the gateways' capacity: 14 failed taps to 2 (one seed) |
| After one failed tap, a terminal repeated no refusal and stayed with its slow gateway | `OverloadFailover` moves its next taps to a standby, which adds no request | A gateway with a third of its CPU, at half the capacity, three seeds: 273, 0 and 146 failed taps, to 6, 12 and 41. Renewing the advice at a second gateway, without this, gave 203, 5 and 88 |
| When twelve of thirty operators fell silent, a round could need three or more hedges | The second hedge asks all remaining operators | `WideOutageTest`'s onset: 3 failed taps to 0 |
| On a starved VM the kernel acknowledges late, which terminals take for a NAT that has forgotten them. Handshakes took up to a quarter of a gateway's I/O thread on real machines | No socket is replaced within 2 s of its last input | Not measured. The cause is inferred from the code and that profile |

`stalls` with all but the last change, at 2,000 taps a second with 4,000 terminals and 28 faults in 130 s, had a success of 0.9990, and 0.987 in its worst 10 s. The median was 74 ms.

## Whole workloads afterwards

On 32 cores, `chaos` ran with its own topology, rate and 14,000 terminals, but with 20 s of warm-up, 25 measured seconds, 2 s batches, 100,000 wallets, and one added pause and kill of a gateway.
The two commits alternated. 0828aa04 also has new batching, admission, warm-up and compiler options, so the difference is not that of the changes above.

| Seed | 32a2fc8b: success, worst 10 s | 0828aa04 | CPU time that the host withheld, in seconds |
|---|---|---|---|
| 701 | 0.913, 0.788 | **0.743, 0.533, with 5 violations** | 12 and 78 |
| 702 | 0.942, 0.857 | **0.864, 0.812** | 53 and 53 |
| 703 | 0.935, 0.840 | 0.993, 0.982 | 3 and 3 |

- The old commit lost nearly all its taps at the gateway's kill and restart, with a p99 of `intent_log` of 300 to 530 ms. That confirms the handshakes as the main cause of the 5%. The new one had 31 to 62 ms.
- The new commit's two bad runs were slow in every stage of the gateways: from their first second, and again while nodes restarted. Gateways refused 45,000 and 83,000 requests as `overloaded`. The machine was
  probably short of CPU. The suspects are shorter batches with four shards, the warm-up, deoptimization and the 15 load threads. **The cause was not isolated.**
- **The kind of the 5 violations is unknown**, because the run printed only their number and its history was not kept. Nothing was unsettled. Late returns in the overload are a guess.

Single runs of 0828aa04 on 12 cores, without a violation:

| Workload | Success, worst 10 s | Where the taps failed |
|---|---|---|
| `fallback`, one node for each operator, 2,000/s | 0.9985, 0.982 | All 361 when a gateway resumed after 15 s. The generator lagged by up to 246 ms, probably from reconnecting |
| `chaos`, 3-of-4, 1,000/s | 0.985, 0.856 | 1,345 of 1,484 in the 3 s in which a gateway and a guarantor started. Both healthy gateways logged payments with 200 to 300 ms in the outbox, so the shared disk or the CPU stalled. Two earlier commits had 0.996 |

## What failed

- **Learning a peer's latency from every answer that was in time.** A peer that slowed down by 15 ms in each step was never late. The estimate now rises only when a late peer wins a race
  that both started together.
- **Counting a hedge as slow from its start.** A terminal's next tap began while the hedge was still open, and then had no hedge: 10 failed taps. It counts after 150 ms.
- **Probing every late member.** A more distant member never wins a race, so it was probed for ever, and a distant home got 75% more requests. Only members that would be preferred are probed.
- **Postponing the hedge by the average latency too.** At a mean of 147 ms the hedge rate stayed at 16 to 17%.
- **Avoiding a gateway whenever a hedge had overtaken it.** A pause failed 2 taps instead of 14, but a third of the CPU 43 instead of 49, and one late payment moved a shared host's whole traffic.
- **Wrong guess: a terminal must learn of a silent gateway within tens of milliseconds.** It taps too rarely, and a probe beside each tap would double its messages. Each terminal
  instead loses 120 to 150 ms once, which the deadline allows. Telling terminals through the replies of other gateways would at best halve the number of such taps, by estimate, and was not built.

## The outbox and the payment IDs

The outbox takes one round trip to another site and one fsync, which the promise about a lost site requires. The payment ID is decided during the vote. In the `stalls` run above their
medians were 22.7 ms, at a round trip of 20 ms, and 0.05 ms. On one machine the outbox's median fell from 6.3 to 1.7 ms, through [the transport's changes](wake-ups.md) and not those here.
Copying the spend while the votes are collected would hide the round trip, but settlement would then depend on k operators voting again.

Both took about 7% of a gateway's CPU, without the replies that their callbacks send. The largest part was cache misses in the index of payment IDs. Overlapping them lowered one assignment
and two copies from 1.15 to 0.78 µs, in a microbenchmark with up to 18 million entries (means of four noisy runs each, alternating).

## What stands in the way

- **A hedge needs time.** It saves every tap of a paused gateway at a mean latency of 73 ms. At 102 ms, about a tenth of the terminals lose their first tap at that gateway, at 125 ms half, and at 147 ms all (simulated).
- **The first kill of a gateway** failed 255 of the 260 late taps of the `stalls` run, and 36 of 38 in another. The generator's threads then lagged by 90 ms, probably from closing a thousand sockets each
  and from deoptimization. Later kills and restarts failed at most 2.
- **A restart needs cores.** Its warm-up runs at normal priority. On 6 cores, two concurrent restarts took the success of `stalls` to nearly 0 for 45 s, and to 0.38 for the run. That run preceded all changes above.
- **Reconnecting terminals still share threads.** The next steps would be handshakes off the load threads, and a longer spread of the probes after a refused connection.
- At half the gateways' capacity, the burst of hedges can still make a standby refuse a few of them.

## On 32 cores

Single runs of 7480d36f with the shipped workloads, shortened with `--duration`.

| Workload | Seconds | Success | Worst 10 s | Violations |
|---|---|---|---|---|
| `chaos`, seed 15723, with other work on the machine | 120 | 0.692 | 0.001 | None |
| The same on a quiet machine | 70 | 0.957 | 0.79 | None |
| The same with `batch_interval_micros` 30000 | 70 | 0.965 | 0.76 | None |
| `stalls` at 20,000/s, seed 423 | 90 | **0.365** | 0.046 | 2,253 late returns, the slowest after 21 batches of 1.5 s |

I had suspected the 10 ms batches of using up the slack. They cost a tenth more CPU, but the success is the same with 30 ms. In `stalls` the success fell below 0.2 while two guarantors warmed up, and again while a gateway did,
which took 45 s. `chaos` kept the machine 80 to 86% busy during its restarts. So the next step is a warm-up that yields to the other nodes of its machine, or a restarted node on cores of its own.
`fallback` and `respend` were not run at this size.

### With gateway weights and the later admission rule

`stalls` ran for 80 s on a quiet machine, with the commits alternating. **There are only two runs of each**, and each seed draws other faults, so they show no gain.

| Commit | Seed | Success | Worst 10 s | Late returns |
|---|---|---|---|---|
| f007e6aa | 448008790 | 0.946 | 0.66 | 0 |
| abc06ca5 | 481177037 | 0.818 | 0.31 | **56,883** |
| f007e6aa | 726163128 | 0.776 | 0.22 | 12 |
| abc06ca5 | 984904060 | 0.793 | 0.35 | 0 |

Every second below 0.99 lay within 20 s after the run's one kill or restart of a gateway. Guarantors' restarts failed nothing, so my guess about their warm-up was wrong. The success drops at the kill, recovers, and drops again 10 to 14 s later. [Later runs isolated the causes](gateway-restarts.md).
