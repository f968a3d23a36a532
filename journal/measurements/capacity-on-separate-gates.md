# Capacity and recovery on separate gates

All runs are single runs on one otherwise idle 32-core AMD EPYC VM with AVX-512, whose host had other tenants.

## Why a pause took so long to recover from

Three pauses of all gateways in one run, at 30,000/s, separated flow control from compilation. Success was back at 99% six seconds after
the first pause, and two seconds after the others. `-Xlog:deoptimization` listed over a hundred distinct traps in a gateway and as many in the
load generator, spread over Netty, Jackson, the JDK and our code. No warm-up covers such a tail, so the planned warm-up with a backlog was dropped.

| JVM options of the servers and the generator | Distinct traps in a gateway | 99% after the first pause | Cores at 28,000/s: guarantors, gateways, generator |
|---|---|---|---|
| None | Over 100 | 6 s | 4.1, 3.0, 2.6 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | 16 | 3 s | 4.2, 3.1, 3.0 |
| Also `-UseTypeSpeculation`, `TypeProfileLevel=0`, and a paced event loop | 8 | 3 s at 33,000/s, with the accept thread | 4.1, 3.0, 3.1 |

The remaining traps are classes and call sites that had never been linked. An [earlier trial](../decisions/warm-up.md) of the first option had shown no gain. Why it differed was not established.

## One accept per poll

Pacing the gateway's event loop made every HTTP terminal fail after a pause, for the rest of the run. Netty's epoll server channel reads on
only if `accept` returned 1, and it returns a file descriptor, so it takes one connection per poll. The paced loop took 500 a second. Connections
timed out in the accept queue, and their terminals refilled it. A busy loop without pacing has the same limit at a higher rate. Accepting now has its own thread.

## Capacity

At 50,000/s the first train burst overloaded the cluster: 72% of the attempts succeeded. Six or more cores were idle or waiting for the disk throughout. In overloads,
`schedstat` shows a gateway's event loop running for 50 to 60% of the time and waiting for a core for 20 to 35%. So about 25 of the 32 cores are usable, and the event loop is the first thread to run short.

| Change | Evidence for it alone |
|---|---|
| The event loop of a gateway polls every 2 ms, as its I/O threads do | Wake-ups were 6.6% of a gateway's profile. It adds about 6 ms at p50 |
| A lock's old records wait up to 20 s for its newer ones before the ledger is asked | Settling was 20% of a guarantor's profile, because a sweep visited each busy lock in every 1.5 s round. Guarantors took 195 µs per transfer at 50,000/s before, and 156 at 55,000/s after. It gains nothing for locks that pay once a day |
| A gateway's young generation has 768 MiB, not 192 | Collections were 14% of a gateway's profile in `peak`. They now come every 2 s, not twice a second. The gain in CPU was not timed |

With the options and the first two changes, 50,000/s had a success of 0.99993 and a p99 of 141 ms, at 381 µs per transfer. That run was shortened to
60 s of warm-up and 40 s of load, so it had less settling than `gates.json`. The whole workload at 55,000/s had 0.88, at 432 µs, with the first version of the payment index.

60,000/s has bursts of 73,600/s, which leaves 340 µs per transfer on 25 cores. The profiles are flat. The generator takes 110 µs, over a third of it for sockets and TLS,
and the gateways' I/O threads 44 µs. Not tried: one log for all threads of a generator process (at most 14% of the generator), and dropping the second
of the ledger's three prefetch passes (about 1% of the total).

## Three times the capacity

| Advice | Accepted per second, of 150,000 offered | 99% again after |
|---|---|---|
| As before | 34,500 | 3 to 4 s |
| Admissions count as load, and the recovery step is 0.004 instead of 0.015 | 40,400 | 3 s |

The advice oscillated between 7% and 44%. While a queue builds up, acceptances fall before anything fails, and the advisor took that for spare capacity.
The generator shared the machine and took 7 to 11 cores for its 330,000 attempts a second, against 5 at the capacity, so this understates the servers.
In the guarantor-bound simulation the goodput is 99.6% of the capacity with a step of 0.004, and 92% with 0.008.

The gateway-bound simulation then recovered from a pause a second later than its test allows. The time without advice went from 3 s to 2.5 s, which passes.
That result is fragile: with 2 s, success stays at 92 to 97% for several more seconds. The guess was that reversals ramp up too fast, but a growth of a tenth
per batch instead of a quarter changed nothing.

## What still misses

| Workload | Result | What the CPU samples show |
|---|---|---|
| `cold-start`, 25,000/s | 99% from the seventh second | The machine is full for 3 s. The generator takes up to 16 cores, and ledger nodes, which have no warm-up, 3.5 |
| `gateway-restart`, 30,000/s | The kill fails 5% of one second's taps. The worst window, 0.50, comes with the restart | The gateways take 9 cores instead of 4: the new one warms up and does the terminals' handshakes, in a train burst. A second dip came with up to 2.1 stolen cores |
| `forgeries`, 40,000/s | 34% | The host withheld 2 to 4 cores, so the run is not conclusive. Each forgery sent to the guarantors is seven requests of its own. It was not profiled |
| `peak`, 120,000/s, shortened | 80%; 109,500/s accepted | The bursts fill the machine, at 205 µs per transfer. This was before the larger young generation |

## Against the earlier commit

`138b19c3` and `f2ef3627` ran `gates.json` at 20,000/s alternately, three times each, on a VM without AVX-512 IFMA. All six accepted every tap.
CPU per transfer was 578, 580 and 523 µs before, and 541, 522 and 539 after, so the ranges overlap. The p99 rose from 79 to 84 ms to 89 to 90 ms.

With small taps and the rewritten payment index, the whole workload at 45,000/s took 365 µs per transfer and had a p99 of 97 ms. Its success was 0.997,
from one dip of 3 s that began with a rise in disk wait.
