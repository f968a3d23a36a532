# Measurements of the first release

These figures were published with `9f6e65e`, whose servers are those of `aa0b4e1`. Its default committee was 3-of-5, its load came from a
dozen terminal hosts that send large batches, and it confirmed after one batch.

## On one machine

All figures are with the defaults: `fdatasync`, three replicas, TLS, every signature verified, watchtowers on.
[Benchmarking](../../docs/benchmarking.md) defines the method and the terms. **Capacity** is the highest rate at which 99.9% of attempts are
accepted within 300 ms, and 99% in every 10 s window.

No run on this page had a violation or an unsettled transfer. Unless a row says otherwise, the servers are those of commit `aa0b4e1`.

### One machine

One 32-core AMD EPYC VM (Zen 3, AVX2) ran every node and the load generator, and nothing else: one 3-of-5 committee, a million
wallets and 30 s batches.

    ./signonce bench --workload workloads/peak.json --rate RATE --duration 30 --output json

The current code and the baseline (`d6bb095`) ran alternately. The baseline has no replication of any kind, asks all five
guarantors, and warms up for 30 s instead of 100 s. Its capacity is about 15,000/s. During each current run the VM's CPUs waited 32 to 48 s for the host.

| Version | Rate | Within 300 ms | Worst 10 s | p50 | p99 | CPU per transfer | `verify_us` |
|---|---|---|---|---|---|---|---|
| Current | 90,000/s | 98.6% | 95.7% | 44 ms | 259 ms | 204 µs | 62.7 |
| Current | 90,000/s | 100% | 100% | 40 ms | 75 ms | 182 µs | 43.6 |
| Current | 90,000/s | 98.7% | 96.0% | 43 ms | 252 ms | 197 µs | 42.5 |
| Baseline | 15,000/s | 100% | 100% | 22 ms | 72 ms | 1,030 µs | 43.1 |
| Baseline | 15,000/s | 100% | 100% | 22 ms | 68 ms | 1,008 µs | 46.7 |
| Baseline | 15,000/s | 100% | 100% | 21 ms | 55 ms | 992 µs | 43.6 |

**Capacity is about 80,000/s.** It is below 90,000/s, which passed in only two of the five 30 s runs on this page, and every run on it without faults at 80,000/s or
less passed. The goal of 120,000/s is not met. CPU per transfer falls as the rate rises, because batches grow, so part of the difference between the
rows is the rate: the baseline cost 816 µs when it was saturated at 32,000/s.

| Per transfer, in the median run | Guarantors | Gateways | Ledger | Watchtowers | Load generator | Total |
|---|---|---|---|---|---|---|
| CPU | 84 µs | 46 µs | 24 µs | 6 µs | 37 µs | 197 µs |
| CPU [roofline](roofline.md), calculated for batches of 128 | 62 to 75 µs | 24 µs | 19 µs | 3 µs | 25 µs | 133 to 146 µs |
| Disk writes | 720 B | 473 B | 587 B | 0 | 500 B | 2,280 B |

That is 4.6 times `verify_us`, against a goal of at most 8.

#### Around capacity

A second 32-core VM (Zen 4), which returns free memory to its host, gave these figures. Each row is one 30 s run.

| Rate | Within 300 ms | Worst 10 s | p50 | p99 | CPU per transfer |
|---|---|---|---|---|---|
| 72,000/s | 100% | 100% | 25 ms | 44 ms | 178 µs |
| 80,000/s | 100% | 100% | 27 ms | 46 ms | 190 µs |
| 90,000/s, under a profiler | 100% | 100% | 30 ms | 55 ms | 189 µs |
| 90,000/s | 97.4% | 92.3% | 31 ms | 494 ms | 203 µs |
| 100,000/s | 95.6% | 88.7% | 36 ms | 430 ms | 202 µs |

The workload's bursts offer 1.27 times the mean rate. One that saturates the machine is followed by seconds of refusals, whose reversals add to the
load; the [journal](peak-on-one-machine.md#what-limits-it-now) has the profile.

At 72,000/s, `node-loss` killed a guarantor, a ledger primary and a gateway, 20 s apart, and restarted none. The first two failed no tap and left p99 at
41 ms. **With two gateways left, the worst 10 s window was 90.9%,** short of the goal of 99%. Size a gateway group so that two members carry its load.

#### Other rates and traffic

The first VM type, one run per row unless two figures are given. `journal/scripts/peak-variants.py VARIANT RATE` runs each. Repeated runs
differ by up to 15% in CPU time.

| Variant | Rate | Within 300 ms | p99 | CPU per transfer |
|---|---|---|---|---|
| `steps`, 15 s each | 60,000, 70,000, 80,000, 90,000 and 100,000/s | 100% in each | 52, 61, 62, 67 and 112 ms | 192 µs |
| `reference` | 50,000/s | 100% | 53 ms | 228 µs |
| `many-wallets`: 10 million | 50,000/s | 100% | 58 ms | 227 µs |
| `hot-wallet`: one takes 10% | 50,000/s | 100%, 100% | 50, 53 ms | 202, 217 µs |
| `hot-merchant`: one takes 10% | 50,000/s | 100% | 52 ms | 217 µs |
| `node-loss`: a guarantor, then a ledger primary | 50,000/s | 100%, 100% | 63, 50 ms | 251, 219 µs |
| The same runs: then also a gateway | 50,000/s | 99.75%, 100%; worst 10 s 99.5% | 208, 62 ms | |
| `reference` | 35,000/s | 100% | 41 ms | 231 µs |
| `5-of-7` | 35,000/s | 100% | 48 ms | 316 µs |

With ten times the wallets, the largest resident set was 2.5 GB instead of 1.3 GB, most of it heap that the benchmark reserves.

A [30-minute run](trade-offs-on-real-machines.md#30-minutes) of one committee on separate machines, at 10,000/s and commit `e3c6ea2`,
showed no drift in latency, CPU time or backlog. Its worst 10 s window was 98.6%, and the guarantors' heaps were still growing towards their bound of
about 20 records per lock.

#### Under faults and overload

One run each of the shipped workloads, on a 32-core AMD EPYC VM. The first four used `--seed 4712`.

| Workload | Result |
|---|---|
| `chaos` | 778,610 attempts at 5,200/s, all within 300 ms, through 47 faults, 25 shard changes and 290,482 conflict probes; p99 40 ms |
| `races` | 66,064 races a minute beside 10,000/s, all within 300 ms; p99 34 ms. A [pair of shorter runs](../decisions/races.md) had 32.1 ms with races and 30.8 ms without; on starved hosts the ratio was up to 1.55 |
| `equivocation` | 2,400 double certificates at 5,000/s; the slowest evidence took 421 ms |
| `fallback` | 239,337 attempts, all within 300 ms, with 20 faults and 100,480 reclaims |
| `mixed`, with HTTP and TypeScript clients | 299,009 attempts, 98.3% within 300 ms, through 34 faults and 12 shard changes; 1,011 double certificates |
| `overload`, commit `0f4ba9b` | 69,200/s within 300 ms of 180,000/s offered; 99.55% in the 5 s after the load dropped. Heaps of 1 GiB (ledger: 2 GiB) sufficed |

In `overload` the terminals do not throttle themselves, and the load generator takes its share of the same cores. That is 87% of
capacity at 2.25 times capacity, short of the goal of 90% at three times. With the terminals' default throttle and 240,000/s offered, it was 86,000 to 97,000/s once the throttle had begun,
after 3 s (commit `b11b5ee`). The first second of a flood of forged signatures can cost a gateway 40% of that second's honest taps.

### Parts

These ran once each on a 32-core AMD EPYC VM (Zen 4). Each `...Benchmark` is a class in the tests, and the linked journal entry has its arguments.
The guarantor and ledger figures are from commit `6787270`, with pre-touched heaps. Rows marked * are from commit `ebfab54` or earlier, on a busy machine.

| Measurement | Result | Method |
|---|---|---|
| Ed25519 verification in batches of 128; 512 | 11.3; 9.4 µs, against 43 µs singly | [`SignatureBenchmark`](../decisions/batch-verification.md) |
| Durable votes per core, primary and two backups | 25,700 to 30,800/s | [`ShardBenchmark`](../decisions/guarantor-store.md), requests of 128 |
| Ledger partition and mirror | 15.5 µs per transfer | [`LedgerBenchmark`](../decisions/ledger-storage.md) |
| Gateway CPU per payment, 100 per request * | Binary 65 µs, HTTP 83 µs | [`HttpApiBenchmark`](../decisions/http-api.md) |
| Gateway CPU per payment, 1 per request * | Binary 248 µs, HTTP 298 µs | The same, at 2,500/s |

| Operation | Size | Time | Method |
|---|---|---|---|
| Split, merge or move of a shard | 1 million locks | 5 to 10 s; signing pauses 24 to 126 ms | [`ShardBenchmark`](../decisions/guarantor-replication.md) and [a local cluster](../decisions/shard-controller.md) |
| Failover and repair, with detection | 0.4 to 1.15 million locks | Killed 1.8 to 2.6 s, paused 2.2 to 3.9 s | 13 failovers in a local cluster at 30,000/s |
| Guarantor restart | 1 million locks; 40 million, from memory-backed files | 1.7 s; 26 s | `ShardBenchmark`, `StoreBenchmark` |
| Funding through one ledger partition | 10 million locks | 37 s | `LedgerBenchmark` |
| Ledger restart; rebuild from the mirror | 10 million locks | 6.6 s; 35 s | `LedgerBenchmark` |
| `cluster restart all` at 3,000/s * | 29 nodes | 68 s; no attempt failed | A local cluster |
| Wallet restore * | 1 lock; 10,000 | 29 ms; 782 ms | [Java SDK](../decisions/wallet-life-cycle.md) |
| Wallet reclaim * | 1 lock; 10,000 | 8 ms; 1.1 s | Java SDK |
| History check * | 10 million transfers | 6.3 s | [Synthetic history](../decisions/history-checker.md) |
| `wallet pay` * | | 2.8 s of CPU | The whole process |

A failover copies the shard to a third member before it signs again, so it takes longer with more locks. The committee's other operators hide
that pause from shoppers.

## On real machines

The machines are cloud VMs with AMD EPYC processors and 4 GiB per core. Their traffic passes through tunnels that use the
same cores, and their speed varies by up to a factor of two. Every figure comes from one run, made as
[multi-host.md](../../docs/multi-host.md) describes, with fsync, 3 replicas, TLS and all signatures verified. None of the runs on this
page had a violation or an unsettled transfer.

### 60 operators and 40 million wallets

Workload: `workloads/multi-host/full-scale.json`, at commit `aa0b4e1`; `verify_us` was 50. It has 12 committees of 3-of-5,
14,000 merchants and 30 s batches. Guarantors, gateways and terminals have their default settings. The three phases follow
each other, after 120 s of warm-up.

| Load | Duration | Within 300 ms | Worst 10 s | p50 | p99 | p99.9 |
|---|---|---|---|---|---|---|
| 120,300/s, with faults | 600 s | 99.9997% | 99.985% | 42 ms | 73 ms | 98 ms |
| 240,600/s, with faults | 600 s | 99.9989% | 99.965% | 46 ms | 88 ms | 146 ms |
| 120,300/s, one site cut off for about 34 s | 90 s | 93.4% | 81.7% | 54 ms | 114 ms | 610 ms |

The p99 is that of a whole phase. A single second's p99 exceeded 100 ms in 13 of the 600 seconds at 120,300/s,
and in 95 at 240,600/s.

![Latency and rate over time, with the faults marked](full-scale.svg)

#### Machines

| Role | Machines | Cores each | CPU per transfer at 120,300/s | at 240,600/s | Busy at 240,600/s: median, highest | Disk growth per transfer |
|---|---|---|---|---|---|---|
| Guarantor | 240 | 2 | 346 µs | 204 µs | 25%, 49% | 635 B |
| Gateway | 36 | 3 | 125 µs | 80 µs | 36%, 47% | 3 B |
| Ledger: primaries, mirrors | 12, 12 | 2, 1 | 32 µs | 24 µs | 31%, 44% | 501 B |
| Watchtower | 12 | 1 | 15 µs | 10 µs | 39%, 58% | 0 |
| All servers | 312 | 632 | 518 µs | 318 µs | | 1,139 B |
| Load generator | 12 | 4 | | | 41%, 58% | |

A load generator took 68 µs per transfer over the whole run. The four machines of the dead operator have one core and run
nothing. "Busy" includes the tunnels. The ledger's growth is permanent, 5.2 TB a day at 120,000/s; the guarantors' logs
shrink at each checkpoint. Funding the 40 million wallets through the ledger took 118 s.

The 240 guarantors are the minimum for 60 operators with four nodes each. The other counts and the cores leave room for a
failed peer's share, and are not a proven minimum: one committee with a million wallets and no faults also carried 20,000/s
on one-core guarantors and two-core gateways, with a p99 of 114 ms (commit `b11b5ee`).

#### Placement

| Round trip | A to B | B to C | A to C |
|---|---|---|---|
| | 10 ms | 20 ms | 30 ms |

Each operator is in one site, and each committee has two operators in A, two in B and one in C. A ledger partition's primary
and mirror are in different sites. **Each gateway group is in one site, together with its terminals,** and each site has
four groups. A tap therefore crosses sites once, for its quorum.

- A terminal that is further from its gateway adds that round trip.
- Both copies of a certificate are in one site until the ledger has it, which normally takes under 0.3 s. They wait while the
  site is cut off, and are lost if it is destroyed. A group that spans the sites avoids that for a second round trip. With three
  committees at 60,000/s, each with a faulty operator, that placement had a p50 of 72 ms and a p99 of 136 ms (commit `b11b5ee`).

#### Faults

Throughout the run one operator was dead, one answered 400 ms late and one equivocated, each in a different committee. Wall
clocks were off by up to 12 h on a seventh of the guarantors, and by up to 3 h on a quarter of the gateways and ledger nodes.

From the first second of each 600 s phase, a machine failed every 17 s, for 5 or 6 s plus its restart. A power loss discards
unsynced writes, except on the ledger's primaries, whose volume did not support that. No ledger node lost its disk.

| In the 1,290 s | Count |
|---|---|
| Machine faults, half in each 600 s phase | 24 power losses on all roles, 16 more with an empty disk afterwards, 12 pauses, 18 partitions |
| Shard splits and moves | 85; the longest pause at a seal was 180 ms |
| Races | 142,062, or 6,600 a minute |
| Conflict probes | 3.1 million answered, all with a refusal; 895 unanswered |
| Double spends with the equivocator's help | 1,279 obtained two certificates; the slowest evidence took 1,051 ms |
| Taps in the checked history, with the warm-up | 236 million |

The ledger kept up: it sealed 39 batches in the 1,190 s before the site was cut off. In samples 20 s apart, the oldest unsettled
certificate of any gateway was at most 30 s old, while a ledger primary restarted.

#### Losing a site

The servers of site B were cut off: two operators of each committee, four gateway groups and one node of every ledger
partition. Its terminals kept running.

| Shoppers of | What they saw |
|---|---|
| Seven committees whose gateways were elsewhere | No failure. The median rose to between 58 and 75 ms |
| Three committees whose gateways were in B | About one second's taps failed while terminals moved to another group. Then the median was 91 to 99 ms |
| Two committees that also had the slow or the convicted operator | No tap succeeded within 300 ms until the site returned |

So 83% of the taps succeeded during the outage, and all did again 3 s after it. The ledger sealed no batch meanwhile.

Terminals refused 588,363 attempts before any spend was signed. Another 86,351 taps of the whole run failed after signing.
**The money of every one of them was back within two batches** by the checker's [deadline](../../docs/checker.md#the-deadline-of-a-failed-tap), which does not count
the outage, and none was stranded.

### Scaling on one-core machines

Workloads: `workloads/multi-host/committees-N.json`; one site, no faults, 30 s at each rate. Each committee has 32 one-core
servers (20 guarantors, 6 gateways, 4 ledger nodes, 2 watchtowers), two two-core load generators and a million wallets.
The table gives the share accepted within 300 ms, and p99.

| Rate per committee | 1 committee | 3 committees | 12 committees |
|---|---|---|---|
| 10,000/s | 99.977%, 165 ms | 99.998%, 121 ms | 100%, 127 ms |
| 13,000/s | 99.33%, 233 ms | 99.71%, 188 ms | 99.51%, 177 ms |
| 16,000/s | 81.6%, 477 ms | 96.0%, 344 ms | 95.5%, 350 ms |

Capacity is between 10,000/s and 13,000/s per committee at all three sizes, which is at least 312 transfers/s per server.
The one-core gateways are the limit. The columns for 1 and 3 committees are from commit `1a4ddad`, and the last from
`6ff9d82`. Both precede the run above, and ran with G1 or the serial collector.

### Power loss

Workload: `workloads/multi-host/power-loss.json`, at commit `a7df1c0`: one committee on 29 one-core machines, at 2,000/s
for 240 s. A power loss discards the machine's unsynced writes.

Power was cut 12 times: on nine single machines of every role (one came back with an empty disk), on all four ledger
nodes, on all 20 guarantors, and on all three gateways. Shards split, merged or moved 15 times. All 545,320 conflict
probes were refused. Payments stopped for about 20 s after all guarantors lost power, and for about 15 s after all
gateways did, so 80.7% of the attempts succeeded.
