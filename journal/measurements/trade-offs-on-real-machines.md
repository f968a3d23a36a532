# Trade-offs on real machines

One committee on cloud VMs (AMD EPYC with AVX-512, `verify_us` 36 to 55) in three sites: A to B 10 ms, B to C 20 ms and A to C
30 ms (round trip). Two operators are in A, two in B and one in C. Guarantors have two cores. Unless a row says otherwise, the
code is c1da436 with the fix of 705297d, the settings are the defaults, and there are a million wallets. Ledger batches were 5 s
apart, to shorten funding and the drain.

**Each configuration ran once,** and the rows of a table ran one after another on the same machines. A phase lasted 30 to 40 s,
after about 100 s of warm-up. The hosts took up to 28% of a VM's time, so differences below 10% of CPU or 10 ms of p99 are noise.
Every measured phase had a success ratio of 1.0, and no run had a violation. CPU is process time per transfer.

## Ask all or hedge; lock proofs always or on demand

20,000/s. One four-core gateway and one load generator are in each site. "Slow" adds 400 ms to everything that the nodes of an
operator in A send. "Dead" kills an operator in B, which leaves exactly three. The variant that always sends proofs was built by
making `KnownLocks.omitKnownProofs` return its argument.

| Operators | Variant | p50 / p99 / p99.9 ms | Votes asked | Guarantors, µs | Gateways, µs |
|---|---|---|---|---|---|
| Healthy | Hedge, proofs on demand (default) | 52 / 81 / 91 | 3.07 | 185 | 74 |
| | Ask all | 51 / 94 / 107 | 4.98 | 267 | 82 |
| | Proofs always | 56 / 90 / 108 | 3.05 | 203 | 74 |
| One slow | Default | 52 / 82 / 92 | 3.03 | 187 | 70 |
| | Ask all | 53 / 87 / 99 | 5.05 | 240 | 90 |
| | Proofs always | 58 / 87 / 95 | 3.09 | 194 | 77 |
| One slow, one dead | Default | 72 / 95 / 103 | 3.05 | 188 | 70 |
| | Ask all | 73 / 110 / 125 | 4.94 | 198 | 87 |
| | Proofs always | 78 / 114 / 171 | 3.06 | 195 | 78 |

- **Hedging stays.** Asking all costs 44% more CPU in healthy guarantors and gains no latency: across sites the two extra
  operators are the distant ones. It helps only at the moment of a failure. In the 5 s in which the operator became slow, p99.9
  was 102 ms against 120 ms, and in the 5 s in which the other died, 117 ms against 133 ms.
- **Proofs on demand stay,** for a smaller gain than on one machine. The guarantors' validation threads took 39 to 41 µs against
  48 to 50 µs in all three phases. The totals and the median point the same way, but each is within the noise.

## Batch delay

Three two-core gateways and the load generator are in site C, so the quorum is 20 ms away. Cells give p50 / p99 in ms, and the
CPU of guarantors and gateways together.

| `batch_interval_micros` | 1,000/s | 10,000/s | 20,000/s |
|---|---|---|---|
| 2,000 | 45 / 61, 4,227 µs | 51 / 72, 620 µs | 55 / 78, 368 µs |
| 10,000 (default) | 45 / 58, 3,152 µs | 49 / 67, 431 µs | 53 / 75, 285 µs |
| 25,000 | 53 / 71, 2,020 µs | 59 / 77, 291 µs | 71 / 98, 202 µs |

A shorter delay gains nothing at any load, because the extra batches cost the time that it saves. 25 ms saves 30% of the CPU
for 10 to 23 ms of p99. The default stays. Most of the cost is per batch: 1,000/s took 3.2 cores and 20,000/s took 5.7.

## 5-of-7 beside 3-of-5

The machines of the batch delay table, with one more operator in A and one in C. Cells give p50 / p99 in ms, and the CPU of the
guarantors.

| Committee | 1,000/s | 10,000/s | 20,000/s | Gateways at 20,000/s |
|---|---|---|---|---|
| 3-of-5 | 45 / 58, 2,434 µs | 49 / 67, 329 µs | 53 / 75, 215 µs | 70 µs |
| 5-of-7 | 61 / 85, 4,054 µs | 67 / 91, 522 µs | 64 / 87, 333 µs | 71 µs |

The guarantors' cost follows the number of votes. The fifth vote comes from site A, which accounts for 10 ms.

## 30 minutes

10,000/s at e3c6ea2, with 30 s ledger batches: 19 million taps, no violation and nothing unsettled. Guarantors, watchtowers, the
mirror and the three load generators have one core, and gateways and the ledger's primary two. This commit precedes the changes
that lowered the latency across sites, and those to the guarantors' record store.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
|---|---|---|---|---|---|---|
| Success ratio | 1.0 | 1.0 | 1.0 | 0.99955 | 1.0 | 0.99916 |
| p50, ms | 68 | 67 | 65 | 67 | 65 | 64 |
| p99, ms | 119 | 118 | 116 | 119 | 115 | 129 |
| Servers' CPU, µs | 527 | 513 | 511 | 509 | 504 | 511 |
| Oldest unsettled certificate, s | 0.29 | 0.25 | 0.25 | 0.35 | 0.25 | 0.29 |
| Largest ledger backlog, kB | 284 | 169 | 184 | 179 | 159 | 128 |
| Locks on the fullest guarantor, thousands | 694 | 845 | 927 | 968 | 981 | 988 |
| Guarantor heap, GB | 0.73 | 1.27 | 1.44 | 1.27 | 1.27 | 1.54 |
| Gateway heap, GB | 1.00 | 1.21 | 1.60 | 1.32 | 0.76 | 1.06 |
| Ledger heap, GB | 0.37 | 0.32 | 0.46 | 0.77 | 0.31 | 0.35 |
| Watchtower heap, GB | 0.59 | 0.67 | 0.65 | 0.63 | 0.62 | 0.64 |

A heap figure is the lowest of a node's ten samples, on the node where that is highest; it includes garbage. Latency, CPU and
backlog do not drift. A guarantor's heap grows while its locks fill their 16 records, and the run was too short to show that bound.

**The worst 10 s window was 0.9864, below 0.99.** Three stalls of about half a second, at 926, 1,630 and 1,731 s, each delayed
1,200 to 1,400 taps past 300 ms. Each fell in a 30 s sample in which the host took 3 to 7 s of CPU from a gateway, a load generator
or a guarantor. That is the likely cause, but it was not isolated.
