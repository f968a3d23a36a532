# The baseline

Commit `d6bb095`: the whole payment path on separate processes with TLS and fsync. It has one member per shard, no
ledger mirror and no outbox replication, asks all five guarantors, and verifies each signature singly with Corretto.

`./signonce bench --workload workloads/peak.json --rate RATE --duration 30 --output json`, on an otherwise idle 32-core AMD EPYC VM
(Zen 3), `verify_us` 42 to 58:

| Offered | Accepted | Success | p50 / p99 ms | CPU us per transfer |
|---|---|---|---|---|
| 15,000/s, three runs | 15,009/s | 0.952, 1.0, 1.0 | 22 to 23 / 57 to 700 | 1,027 to 1,033 |
| 20,000/s | 19,949/s | 0.998 | 25 / 186 | 954 |
| 35,000/s | 32,353/s | 0.577 | 239 / 1,737 | 816 |
| 50,000/s | 32,724/s | 0.100 | 758 / 2,015 | 808 |

**Capacity is about 15,000/s, at 1,030 us per transfer.** At 5,000/s for 60 s, on a busy machine, a commit of a few minutes earlier had a
success ratio of 1.0, no violation and nothing unsettled.

The guess was 60,000/s, from seven verifications and 200 us for the rest. Guarantors alone took 500 to 675 us, or 100 to 135 us
for a vote whose verification costs 45.

The next commit, `44c8cbd`, ran alternately with it at 20,000, 35,000 and 50,000/s: 867, 754 and 781 us. Its vector code was not
active on that processor (see batch-verification.md), so those differences of 3 to 9% show the noise. The gain of batch verification
alone on a whole cluster has therefore not been measured; from the unit costs it is about 150 us of five verifications.

## Not yet measured on the current code

A 30-minute run, ten times the wallets, 5-of-7, the loss of a node at 80% of capacity, one wallet or merchant with a tenth of the
traffic, and rates between 30,000/s and 45,000/s. The most promising next steps are the fixed cost of a batch, which is about three
times the roofline's, and the compiler's share.
