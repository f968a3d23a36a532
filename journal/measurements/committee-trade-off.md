# The cost of wide committees on real machines

## Problem

The default for 60 operators should be the strongest committee that fits 1,000 small machines with room for a lost site.
[Committee sizes](../../docs/committee-sizes.md) has the summary and the machines.

## Runs

The first 18-of-30 run was 3e98f02. The others were 6ada04a with the [fix of terminal failover](../decisions/gateway-routing.md#a-collapse-that-needs-more-than-three-gateways).
Up to five networks ran side by side on separate machines. Runs marked * were drained and checked, without a violation or an unsettled transfer.
The others were stopped before that, and their p99 is that of the worst worker and 10 s interval.

CPU is in µs per transfer, without the network tunnels. Two values are consecutive phases. Ledger bytes are the growth of the data directories; the jumps are presumably snapshots.

| Run | Offered/s | Success | p99, ms | Guarantors | Gateways | Ledger | Ledger bytes |
|---|---|---|---|---|---|---|---|
| 3-of-5, with 11 to 25 s of warm-up | 10,000 | 0.990 | 408 | 278 | 236 | 65 | 549 |
| | 15,000 | 0.9999, 1.0 | 226, 175 | 277, 245 | 161, 151 | 47, 54 | 510, 832 |
| | 30,000 | 0.86 | 311 | 182 | 150 | 45 | 554 |
| 3-of-5 * | 5,000 | 1.0 | 110 | 453 | 318 | 102 | 560 |
| | 7,000 | 1.0, 1.0 | 112, 111 | 406, 367 | 256, 242 | 82, 86 | 533, 545 |
| | 10,000 | 1.0 | 116 | 252 | 205 | 70 | 527 |
| | 15,000 | 1.0 | 126 | 209 | 170 | 54 | 493 |
| 5-of-7 * | 10,000 | 1.0, 1.0 | 124, 118 | 341, 438 | 208, 190 | 55, 54 | 555, 570 |
| | 15,000 | 1.0, 1.0 | 118, 119 | 310, 289 | 146, 145 | 41, 47 | 528, 826 |
| | 20,000 | 1.0 | 165 | 243 | 132 | 43 | 577 |
| | 25,000 | 0.987 | 244 | 219 | 140 | 35 | 537 |
| | 30,000 | 0.67 | 303 | 243 | 198 | 52 | 944 |
| 12-of-20 | 10,000 | 1.0 | 126 | 925 | 234 | 85 | 672 |
| | 15,000 | 1.0, 1.0 | 179, 156 | 893, 760 | 193, 184 | 66, 73 | 658, 799 |
| | 20,000 | 0.99998 | 187 | 621 | 167 | 58 | 623 |
| 18-of-30, first | 15,000 | 0.998, 0.982 | 283, 297 | 1,133, 1,279 | lost | 64, 81 | 751, 883 |
| | 30,000 | 0.27, 0.27 | 317, 311 | 1,229, 1,197 | lost | 106, 102 | 1,067, 1,005 |
| 18-of-30, second | 10,000 | 1.0, 1.0 | 125, 124 | 1,218, 1,590 | 212, 197 | 68, 74 | 758, 761 |
| 36-of-60 * | 5,000 | 1.0 | 131 | 4,868 | 447 | 141 | 1,309 |
| | 7,000 | 0.99999, 1.0 | 205, 160 | 4,722, 4,024 | 354, 359 | 108, 129 | 1,152, 1,670 |
| | 10,000 | 0.99999 | 204 | 2,889 | 308 | 89 | 905 |
| | 15,000 | 0.73 | 301 | 2,575 | 359 | 104 | 1,114 |
| 36-of-60, three shards, 18 gateways of 6 or 8 cores, six partitions | 10,000 | 0.9993 | 242 | 6,979 | 1,342 | 285 | 3,589 |
| | 15,000 | 0.9998 | 247 | 5,316 | 915 | 206 | 3,066 |
| | 20,000 | 0.9994 | 234 | 3,966 | 705 | 182 | 2,537 |
| | 30,000 | 0.9994 | 211 | 2,849 | 532 | 129 | 2,153 |
| | 40,000 | 0.998 | 259 | 2,314 | 444 | 107 | 1,911 |
| | 50,000 | 0.992 | 276 | 1,974 | 408 | 98 | 1,705 |
| | 60,000 | 0.981 | 291 | 1,773 | 363 | 98 | 1,466 |

## Findings

- **Wrong guess: the guarantors' CPU is the limit.** No guarantor process in this table used more than 0.73 of its 2 cores. A gateway sends each payment of about 1 KB
  to k + 1 operators. At 36-of-60, three gateways failed when one sent 246 MB/s, and 18 carried several times the rate on the same guarantors.
  That points to the gateways' bandwidth. Most of those bytes are lock proofs, so a shorter proof is the remedy to try.
- **Requests cost more than votes.** In the last run the guarantors took 63 cores plus 20 µs a vote, by a linear fit. The compiler was still active in these short runs, and is included.
- **36-of-60 against 3-of-5.** At 5,000 to 10,000/s, the gateways took 1.4 to 1.5 times the CPU and the ledger 1.3 to 1.5 times; the aim of 2 is met.
  Ledger bytes were 2.3 times at 5,000/s and 1.7 times at 10,000/s; the aim of 1.5 is missed. They follow the [size of a bundle](../decisions/wide-committees.md#gateway-and-ledger-cost).

## Faults

- In the second 18-of-30 run, a primary was killed without a failed tap. Twelve other operators were stopped 35 s later, and **no tap succeeded**.
  The test's topology was at fault: three nodes leave no spare for three replicas, so that shard still recovered, and thirteen operators were down. A completed failover was not measured.
- A third run * had one node for each operator and one ledger partition, at 10,000/s. Six operators were killed and six paused. The next three intervals of 20 s had
  a success of 1.0, 0.980 and 0.972; the aim is 0.999. Nearly all failures fell into 4 s, 39 s after the fault. The cause was not isolated; a stall of any one of the 18 would suffice.
- A run * of 36-of-60 with 15 gateways and three partitions, at 20,000/s, lost one site's servers for about 40 s. A worker in each other site reported 0.984 and 0.990
  in the first interval, and then at least 0.996. No server was more than 71% busy. **The lost site's terminals had almost no success until it returned**, so the total was about 0.5.
  Their load generator was 81% busy and up to 1.2 s late, and had failed similarly in the first 8 s, after a warm-up of 14 s.
  So this run does not show whether real terminals move to another site.

## Decision

One 36-of-60 committee stays the default. Three nodes for each operator carried 30,000/s, which extrapolates to 780 guarantor machines at the peak, spares included.
A lost site leaves 40 operators, and the nearest 37 vote on every payment anyway. The extrapolation does not hold for many small gateways:
72 would quadruple the requests at each node. The full rate was not run, and a lost site only at 20,000/s.
