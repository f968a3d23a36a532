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
