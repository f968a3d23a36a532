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
