# Why a gateway's restart fails taps

**In 0.6.0, `stalls` met its target of 0.999 overall and 0.99 in every 10 s with one of two seeds.** The [last section](#faults-in-the-warm-up-and-a-slow-start) has those changes. The others describe 0.5.0.

## Problem

[In `stalls`](single-stalls.md#with-gateway-weights-and-the-later-admission-rule), the success dropped at a gateway's kill, and again when it rejoined. On separate machines, a lane that had been short of CPU time for a few seconds
then accepted 100 to 500 of its 5,000 taps a second at each gateway, for minutes.

## Method

The runs had the topology, sites and traffic of `stalls` on 32 cores, with a confirmation depth of 2, 70 s of warm-up, and one kill of a gateway for 2 s. A script read each thread's running time and its wait for a core
from `/proc/PID/task/*/schedstat` once a second, and the gateways' metrics. No run had a violation. Two earlier runs on 12 cores had the same two drops, but the host withheld too much CPU time to compare them.

## Causes

One run on a quiet host. CPU time is in cores.

| | Calm | The kill's first 2 s | The rejoin, 7 to 9 s later |
|---|---|---|---|
| Median tap, ms | 71 | 300 | 150 to 170 |
| The load generator's compilers | 0 | **11 to 14** | 0.4 |
| The load generator's threads | 2.7 | 6.4 to 7.1 | 6.1 to 7.0 |
| The restarted gateway; of that its compilers; its handshakes | | | **6 to 7**; 2.2; 1.6 to 2.4 |
| The compilers of guarantors, ledger and watchtowers | 0.6 | 1.2 to 3.3 | 1.2 to 1.8, after 4.2 |
| A surviving gateway's event loop: running; waiting for a core | 0.39; 0.07 | 0.38 to 0.47; **0.49 to 0.55** | 0.45 to 0.49; **0.41** |

1. **At the kill, the generator's JVMs recompile.** 12,600 terminals lose a connection at once, in code that they share and that has never failed.
2. **At the rejoin, the warm-up and 12,600 handshakes start together.** The survivors' loops then wait for a core as long as they run.
3. **The admission rule made a slow gateway a useless one.** A saturated loop limited the predicted latency to 45% of the time left, about 120 ms. A calm payment takes 60 ms in three emulated sites and 110 ms on the real fleet, so the
   limit shrank with each round trip whatever the load. The refused taps' retries, reversals and returns then kept the loop saturated.
4. **The advice ended slowly.** It steered toward 50 ms of queueing delay, which the neighbors caused by themselves. On 12 cores it took 13 s to end after the last mass of refusals.

Wrong guesses: the copy of the payment IDs, and the cold gateway as a peer or a home. A restart copies only the entries since its cursor, and the survivors' loops ran no longer at the rejoin than before it.

## What each change gained

| Change | Gain |
|---|---|
| A saturated loop's limit is the fastest recent latency plus 45%, and at most 70% | `CommitteeLoadTest` collapses without it. In a simulated lane near its capacity, 52 instead of 209 taps failed from the second to the fifth second after a shortage (one seed). In the next full-size run no lane stayed collapsed; that run had other changes too |
| The advice tolerates 120 ms until the throughput is back at its earlier level | In `LoadAdvisorTest` it ends after 1.5 s instead of 15.7 s. Not isolated on real processes |
| Terminals probe a cold gateway with a probability of 15% | None by itself: the peers' overload raised the cold gateway's weight to 100, and all terminals connected within 5 s |
| A cold gateway keeps the least weight while a peer is ready | With the previous change, about 500 connections a second. The handshakes' peak fell from 2.5 cores to between 0.9 and 1.5 |
| The warm-up pauses above two cores, uses fewer threads, and crashes one of its gateways | See below. A restarted gateway is ready after 36 to 48 s instead of 24 to 33. The crash did not visibly lower the survivors' compilation |

The warm-up's change, alternating. The first series has the first three changes and 50 measured seconds. The second has the first four, the rejected option for the generator and 26 seconds.

| Series | Success without it | With it | Seconds in which the rejoin failed over 1,000 taps: without; with |
|---|---|---|---|
| 1 | 0.467*, 0.731, 0.389 | 0.737, 0.741, 0.731 | 22*, 8, 21; 6, 6, 6 |
| 2 | 0.492, 0.482, 0.583 | 0.324*, 0.756, 0.576 | 11, 11, 10; 18*, 1, 6 |

\* The host withheld about 200 CPU-seconds or more. A failed tap is retried up to twice, and each retry counts, so 3 s without acceptances cost about 9 s of taps.

`ThreeSiteFaultTest` failed its case of a lost site and a starved survivor, with 0.9888 against 0.99, for a while after the first three changes. On f005f61a, five seeds have at least 0.9988, and the same figures with and without the first two changes.
Which change caused the failure, and which ended it, was not isolated.

## The warm-up's limit was removed

Commit e3d438f0 has the limit, with the crash of a private gateway, and a later commit reverts it. In the [next comparison with 0.4.0](../measurements/speed-work-on-one-machine.md#before-the-release), one run of three had a success of 0.83 in its first phase
and 1.0 at a higher rate afterwards, and the gateways took 136 to 153 µs instead of 114 to 125. Both multi-machine runs with the limit also began worse than they continued, although on busy hosts.
**None of this isolates the limit, and the code without it was not measured again.** But steady traffic matters more than a rejoin that misses its target either way. Compare the two alternately before restoring it.

## What failed

| Attempt | Result |
|---|---|
| `-XX:PerMethodTrapLimit=0` for the generator in runs with faults | Its compilers still took 7 to 10 cores at the kill, as many taps failed, and its calm threads took a quarter more CPU time. So most of that compilation is probably of newly hot code. Not adopted |
| 70% of the time left for a saturated loop too | Success of 0.956 instead of over 0.99 two seconds after a pause of all gateways, in `FlowControlTest` |
| A lower priority for the compiler threads | In a C model with six busy threads on 12 cores, a chain of four wake-ups took 1.8 ms alone, 3.3 ms beside them, 2.8 ms with nice 19, 2.9 ms with long slices and 2.0 ms with `SCHED_IDLE` (one run each). Only the last hides them. It was not built: an unprivileged process cannot undo it, and on a saturated machine a starved compiler thread can hold up a safepoint |
| Excluding the other roles' packages from the optimizing compiler in a gateway | They are 13% of its time in the warm-up. Not built |

## What stood in the way in 0.5.0

- **The kill.** Real terminals share neither compiled code nor cores with the gateways. Only a generator on machines of its own, with spare cores, can show what the servers alone lose.
- **The advice still falls to 5%** in such a stall, and the shoppers' retries keep the success low for about 4 s after the latency has recovered.
- **On a contended host the rejoin still fails taps for many seconds.**
- The loss of a site, and the overlap between weights, `HedgeBudget`, `HedgePolicy` and `OverloadFailover`, were not worked on.

## Faults in the warm-up, and a slow start

[The measurements](../measurements/gateway-restarts-in-0.6.0.md) have every run.

**No fault of a gateway fails taps by its logic.** At 500/s with spare CPU time, twelve faults (pauses, a slow disk, a slow CPU, a partition, a kill, a restart and a power loss of a gateway, and two of the ledger) failed 2 of 165,000 taps.
What fails them is a burst of CPU time. On 32 virtual cores, `stalls` takes 14 when calm, and its median latency passes 200 ms at about 25.

| Burst | Cause | Change | Its own gain |
|---|---|---|---|
| The kill, at the surviving gateways | The first closed socket and late peer take branches that the compiler has omitted | The private network stalls a gateway and a guarantor, and crashes and restarts a gateway, twice | Methods discarded in the 4 s after the kill: 30 and 38, to 1 and 1 |
| The kill, in the generator | The same, for epoll, TLS, the allocator and the SDK | `FaultWarmUp`. **This changes the harness, not a server** | 87 discarded methods to 8 |
| The rejoin, at the guarantors | The first handshake since their code was compiled | Their warm-up opens and drops connections | 29 discarded methods in one guarantor, to 7 to 11 |
| The rejoin, in the restarted gateway | Its private network runs and compiles every role, for 25 to 35 s | In a busy lane it uses real taps, while its weight rises by 1 every 100 ms | With the other changes, a rolling restart on five cores had 0.93 and 0.84 instead of 0.25 and 0.22. On 32 cores the runs disagree, see below |

Each count is from one run, with `-Xlog:deoptimization=debug,jit+compilation=debug`. The servers' CPU time for a tap did not change.
The gateway stays unready until its compiler is idle, because the next restart of an upgrade would otherwise leave a cold gateway with half of the lane.

| Tried | Result |
|---|---|
| No private network and no slow start, with two compiler threads for each generator process | The rejoin itself failed next to nothing in three runs. With the slow start, the default compiler threads and other changes of that hour, it failed many taps in five of six. Which difference matters was not isolated, and the generator's compiler threads are the first suspect |
| `SCHED_IDLE` for every optimizing compiler, set from outside | It had the best run of both series, but no clear gain at their other commits. Not built: a saturated machine would never recompile discarded vector code, which is hundreds of times slower |
| Separate cores for the generator and the restarted gateway | With the private network 0.41, because the generator's compilers took half of its 8 cores. Without it 0.977: only the kill failed taps, and the cold gateway none |

Left open:

- The terminals' handshakes take the generator 3 to 5 more cores for about 4 s, once the weight passes 10. Probes with a probability that follows the weight would spread them over the slow start.
- The ledger and the watchtowers have no private network, and discarded 20 to 40 methods each at a gateway's kill and rejoin.
- A gateway that has warmed up with real taps has seen no fault, so the first fault of a peer still discards some of its code.
- The warm-up has no forgeries and no second lane.
- A restart rebuilds the table of payment IDs before it listens.
