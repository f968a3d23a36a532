# The peak in 0.6.0

This continues [Where the time goes at full size](where-the-time-goes.md), with the same method.

## Two lanes before the speed work

The questions: do the limits and shares that 0.6.0 added refuse or slow honest traffic at 36-of-60 with a lane's full load? And where do a gateway and a ledger partition spend their time while a site is lost?
One machine cannot run 60 operators at that rate, and the round trips and the packets decide the result. The smallest fleet that gives a partition its full load has two lanes, with each operator's four nodes on one machine: 82 machines and 270 cores.

### Result (0dc8a88b)

It had 6 million wallets, 3,500 gates, a quarter of the races of `carvel.json`, and 30,075/s for 240 s. **The history had no violation and nothing unsettled,** with 1.26 million failed taps, 7,012 races and 184,967 conflict probes.
No share or budget refused a tap. The ledger's outages extended the deadline of returns: the slowest took three batches.

| Seconds | Event | Success in each 10 s | p50, ms |
|---|---|---|---|
| 0 to 150, except below | Power losses of a watchtower, a gateway and a ledger mirror | 0.9977 to 1.0 | 85 to 111 |
| 20 to 30 | A gateway paused for 5 s, while a peer's host withheld 40% | 0.92 | 116 |
| 150 to 210 | One site's servers paused | **0.23 to 0.75**. The other sites' terminals had 0.51 and 0.67 | 200 to 252 |
| 210 to 230 | They have resumed | 0.52 and 0.96 | 175 and 129 |

| Mean at a gateway, ms | Batch | Validation | Quorum | Payment ID | Outbox |
|---|---|---|---|---|---|
| Calm | 9 | 3 | 35 | 0 | 20 |
| Without the site | 18 | 7 | 102 | 3 | 52 |

Without the site, the limit is about 85 ms: both the quorum and the second copy of a certificate cross the 30 ms link. The gateways' loops were 55 to 70% busy, and their tunnels 80%. Three mechanisms added to the rest:

- **A longer distance counted as a queue.** The gateways widened their batches to 40 ms, refused up to 3,000 payments a second each, and advised as little as 5%. A batch of 40 ms is 3.2 MB, which takes about 16 ms in the tunnel (calculated).
- **Hedges were served for the whole minute,** because a peer was silent. The gateways forwarded 19,000 payments a second for 10,000 displaced taps.
- **Weights moved payments in a circle.** In the gateway's pause, both survivors lowered their weights, so 5,000 displaced taps a second became 12,000 forwards.

A ledger mirror was ready 30 and 60 s after its two restarts, while its primary sent it about 25 MB/s over the 30 ms link. The primary served again after 5 to 10 s, so no tap waited for that.

## Two lanes after the first changes

The question: the changes to weights, hedges, admission and returns were tuned in the simulator and on a few cores. Do they help on real links, and has any of them regressed? The fleet, the workload and the faults are those of the first run.

### Result (e12fc957)

I stopped it before the drain, to keep the machines for the full-size run, so **its history was not checked**. The hosts withheld time from other machines than in the first run, so single intervals do not isolate the changes.

| Event | Success in each 10 s, first run | This run | The hosts in this run |
|---|---|---|---|
| A gateway paused for 5 s | 0.92, 0.998 | 0.9986, 1.0 | Quiet peers |
| A gateway lost power | 0.998 to 1.0 | **0.94, 0.67,** 0.998 | One of its two peers lost 26 to 35% |
| One site's servers paused | 0.23 to 0.75 | **0.27 to 0.44** | One operator's machine added up to 80 ms to the quorum, and one gateway lost up to 21% |
| They have resumed | 0.52, 0.96 | 0.69, 1.0 | |

**Without a site, the platform's tunnels are the limit.** A request costs a gateway two incoming packets, because the acknowledgment of its answer travels alone. A surviving gateway got about 11,000 requests a second with the retries, and its one tunnel thread was then 81 to 86% busy and dropped packets.
With 7,500 taps a second and no failure it would still need about three quarters of those packets. The median operator's latency, as a gateway saw it, rose from 25 ms to 46 to 68 ms; the longer distance explains about 5 ms of that.

This run also corrects one of my readings above. The forwards were again about 18,000 a second, with hedges now dropped, so most are the lost site's own taps and their retries.

## The full size

The questions: does the whole fleet hold the first two phases of `carvel.json`, unchanged, and is its history right? Does the replacement of slow members work on real starved hosts with 20 million locks?
Only the whole fleet has an operator's nodes on separate hosts, all eight lanes, and tables of that size. It has 320 machines: 240 guarantors, 16 ledger nodes and four watchtowers with 3 cores, and 24 gateways with 6, which makes 924 cores for the servers. The 36 generators have 144 more.

### Result (0b361443)

**The targets are missed, and the history is right.** The checker read 106 million taps, 86,043 races and 2.26 million conflict probes, and found no violation and nothing unsettled. All 7.2 million failed taps returned within their deadline, which the ledger's outages had extended; the slowest took three batches.
No spend had two certificates, so the time of evidence was not measured. There were 36 node faults and 49 ordered shard changes. This is one run, and it predates the fixes of the testers' finds.

| Seconds | Success | Worst 10 s | p50 / p99, ms | Target | Run 7 |
|---|---|---|---|---|---|
| 0 to 600, at 120,300/s | **0.980** | 0.79 | 101 / 272 | 0.999, and 0.99 in every 10 s | 0.987 for 360 s |
| 665 to 725, the other two sites' terminals | **0.62 and 0.34** | | 230 | 0.99 | 0.09 at all sites |
| The same, the lost site's terminals | 0.24 | | | | |
| 735 to 780, while the backlog returned | 0.72 to 0.90 by site | | 161 to 171 | | 0.37 to 0.69 |

Of the first 60 intervals of 10 s, 23 had 0.99 and three had 0.999. The median tap is at twice its [limit](where-the-time-goes.md#the-limit) of 35 to 55 ms. **The highest rate that has held 99.9% in a checked run is still 60,000/s,** on 0.5.0; this fleet was not run at a lower rate.

| Phase | Half of the generators | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Funding | 115 s | 116 s | 117 s | All wait for the same batch |
| Drain | 213 s | 214 s | 214 s | All wait for the first generator. It waited for the returns and their batches, and before the drain 80 s for a restarted ledger mirror |
| Check | 58 s | 58 s | 59 s | All exchange their records |

From 380 to 480 s, with 17 million locks on a guarantor. Each cell gives the median, the 90th percentile and the highest machine, in percent:

| | Gateways | Ledger | Guarantors | Watchtowers | Generators |
|---|---|---|---|---|---|
| Computing in Java, of all cores | 21 / 24 / 25 | 13 / 28 / 30 | 31 / 40 / 47 | 21 / 23 / 23 | 18 / 24 / 30 |
| Sending: tunnels, interrupts and the sampler | 24 / 29 / 30 | 9 / 13 / 15 | 12 / 15 / 17 | 11 / 14 / 14 | 17 / 21 / 22 |
| Withheld by the host | 2 / 9 / 43 | 0 / 18 / 22 | 1 / 18 / 44 | 1 / 17 / 17 | 3 / 32 / 46 |
| Idle with a disk request pending | 2 / 2 / 2 | 1 / 1 / 1 | 3 / 3 / 4 | 0 / 0 / 0 | 2 / 3 / 4 |
| Idle | 49 / 54 / 60 | 69 / 90 / 90 | 49 / 74 / 93 | 67 / 69 / 69 | 58 / 65 / 67 |
| The busiest thread, of one core | 54 / 60 / 65 | 10 / 21 / 22 | 50 / 66 / 79 | 44 / 49 / 49 | 17 / 23 / 30 |
| The processes' CPU for a transfer in the whole run, µs | 280 | 78 | 1,710 | 24 | 249 |

| Stage at a gateway, ms: p50 / p99 | From 380 to 480 s | Without the site | It waits for |
|---|---|---|---|
| Arrival | 0 / 10 | 0 / 37 | The event loop |
| Batch | 9 / 23 | 17 / 79 | The next batch |
| Validation | 2 / 10 | 4 / 18 | |
| Quorum | 44 / 73 | **124 / 237** | The 36th operator |
| Payment ID | 0 / 19 | 0 / 22 | |
| Outbox | 19 / 47 | 41 / 91 | The nearest site that is left |

The terminal's two log writes add 9 ms at the median.

**Slow members are replaced, and the quorum no longer follows the hosts.** The tenth of the guarantors that lost most lost 18% or more, against 7 to 9% in run 7 and 34% in run 8. The quorum's median was 44 ms, against 47 in run 7 and 88 in run 8.
Controllers of 51 operators moved a shard off a slow member about 1,800 times. The pauses of all repairs had a median of 54 ms, a 99th percentile of 285 ms and a maximum of 1,060 ms.

**Why the slowest taps were slow.**

| The generator's host withheld, in 10 s of the first phase | Intervals | Success | Share of all failed taps |
|---|---|---|---|
| Under 10% | 1,738 | 0.9918 | 32% |
| 10 to 30% | 256 | 0.9902 | 6% |
| 30% or more | 166 | 0.845 | 62% |

1. **Starved generators.** One machine of 36 had 53% of the first phase's failures. Its taps count as failed, although real terminals share no machine. The generators on quiet hosts had 0.99 in 51 of the 60 intervals, and 0.999 in 25.
2. **A gateway's power loss beside starved gateways.** The worst interval, 0.85 even at the quiet generators, followed the first such fault. Three gateways of other lanes were then losing 20 to 31%, and their weights fell as low as 3.
   One of their peers took 11,000 payments a second, the healthy gateways forwarded 1,200 to 3,000 each, and six tunnels dropped packets.
3. **Without the site, operators with two or three starved nodes.** The median operator answered in 41 to 56 ms, but three took 80 to 140, and all 36 counted. Each of the three had shed one node, and had one or two more that lost 13 to 27% with loops 40 to 59% busy.
   A fourth node covers only one slow machine. The surviving gateways' tunnels were 71 to 86% busy.

## What stands in the way

- **Exactly k operators leave no slack.** One operator with two slow machines sets every tap's latency, and so does any stall shorter than the 2 s of detection. A fifth node, or a commit that waits for any two of three backups, would hide more. Neither was built.
- **A gateway's tunnel carries about 11,000 requests a second,** and a lost site needs 7,500 before any retry. Only more gateways add to that on this platform.
- **Weights shed too much.** A gateway that loses a fifth of its CPU time gives up nearly all its payments, and each then costs another gateway its packets twice.
- **A guarantor's loop is still half busy,** and three nodes cannot carry a lost site at half speed. Standby copies, the sweep and checkpoints are unchanged.
- **The generators fail their own taps** on a host that withholds 30%, so this platform cannot show 99.9% unless all 36 hosts are quiet.
- Twice the peak has not been run.

## The testers' reproductions on eight cores

Each ran once, at its full size and beside two others, on nearly the final code. Their controls were not run here.

| Case | Result |
|---|---|
| One backup is stopped for 90% of the time | It is replaced, and the success is 1.00 |
| 300 taps/s from 15 s after an overload | 0.94, against a required 0.90. On six shared cores, earlier builds had 0.45 to 0.87 |
| 250,191 taps fail without a quorum | None returns late |
| A ledger outage fills a guarantor's table, with and without a restart | Both hold |
| One merchant repeats 400,000 payments | No gateway exits, and the tables stay at 1.8 million entries. But over half of the late repetitions are `pending`, so only 4.7 of the 9 million requests were sent in time, and **the case did not reach its verdict** |
