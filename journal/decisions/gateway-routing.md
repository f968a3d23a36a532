# Routing payments to gateways

## Problem

A terminal sees wallets of every key range and keeps three connections. If every gateway addresses every shard, the guarantors get many
small requests, and a request costs them far more than a vote.

| Design | Gateways in each site | A payment goes to |
|---|---|---|
| A, forwarding | Three with 2 cores | One near gateway, which forwards it within 2 ms to the owner of its key range |
| B, large gateways | One with 6 cores | That gateway |
| C, routing in the terminal | Three with 2 cores | The owner of its key range. An HTTP terminal uses any near gateway |

B and C are the same code. A is the commit "Prototype forwarding between a site's gateways", which the next commit removes.

## Method

The [machines](../../docs/committee-sizes.md#method) were in three sites. Each network had one 5-of-7 committee with three nodes and three shards at each
operator, three ledger partitions, and the traffic of `gates.json` at a confirmation depth of 2. Each rate ran for 20 s, after 40 s of warm-up.

Nine workers each owned a ninth of the key space, and worker i was in site i mod 3. So each site saw a third of the wallets of every shard,
but one terminal saw only one shard's. Under C it thus used one of its three connections, which may flatter C a little.

Run 1 was 3e98f02 with the prototype. Runs 2 and 3 were 6ada04a with the prototype and the fix below. Only run 3 was drained and
checked. The others come from the workers' 10 s progress lines, so their p99 is that of the worst worker and interval.

## Results

CPU is in µs per transfer. It excludes the network tunnels, which took up to 0.7 of a small gateway's 2 cores.

| Design, run | Offered/s | Accepted/s | Success | p99, ms | Guarantors | Gateways | Ledger |
|---|---|---|---|---|---|---|---|
| A, 1 | 10,000 | 10,004 | 1.0 | 192 | 525 | | 80 |
| | 20,000 | 857 | 0.02 | | | | |
| | 30,000 to 60,000 | 0 | 0 | | | | |
| A, 2 | 10,000 to 26,000 | 4,859 to 10,820 | 0.12 to 0.32 | | | | |
| A, 3 | 10,000 | 10,009 | 1.0 | 160 | 539 | 357 | 91 |
| | 16,000 | 16,004 | 1.0 | 171 | 407 | 231 | 65 |
| | 19,000 | 18,956 | 1.0 | 182 | 353 | 202 | 58 |
| | **22,000** | 22,003 | 0.99999 | 205 | 311 | 183 | 62 |
| | 26,000 | 13,468 | 0.31 | | | | |
| B, 1 | 10,000 | 10,004 | 1.0 | 136 | 512 | | 78 |
| | 20,000 | 19,984 | 0.99999 | 186 | 357 | | 48 |
| | **30,000** | 29,920 | 0.9998 | 218 | 287 | | 43 |
| | 40,000 to 60,000 | 34,192 to 30,546 | 0.70 to 0.27 | | | | |
| B, 2 | 10,000 | 10,003 | 1.0 | 143 | 537 | 221 | 80 |
| | 16,000 | 15,995 | 1.0 | 148 | 405 | 153 | 54 |
| | **26,000** | 25,960 | 0.99998 | 192 | 290 | 133 | 38 |
| | 32,000, 36,000 | 27,400, 28,238 | 0.73, 0.53 | | | | |
| C, 1 | 10,000 | 10,004 | 1.0 | 165 | 722 | | 91 |
| | 20,000 | 6,714 | 0.20 | | | | |
| | 30,000 to 60,000 | 0 to 303 | 0 | | | | |
| C, 2 | 10,000, 13,000 | 8,092, 12,978 | 0.63, 0.993 | | | | |
| | 16,000 | 15,954 | 1.0 | 175 | 572 | 235 | 61 |
| | **19,000** | 18,965 | 1.0 | 180 | 486 | 211 | 56 |
| | 22,000 | 21,697 | 0.967 | 293 | 453 | 204 | 69 |
| | 26,000 | 16,692 | 0.43 | | | | |

Bold is the highest rate that met the success thresholds. One gateway's samples of run 1 were lost. In run 2, funding left A and C only 0 to 22 s
of warm-up. C recovered from that, and A did not in 140 s. The prototype does not pass on the owner's advice, which may be why.

## Decision

B won in capacity, p99 and gateway CPU, so the operator guide recommends few large gateways. A beat C by one rate step, and by 27% of the guarantors' CPU.
The guess that A and C would cost the guarantors the same was wrong. The likely cause is that under C the HTTP terminals, a tenth of the traffic,
make every gateway address every shard.

A was removed all the same. It saved the guarantors nothing over B, its success fell below 0.1 in an overload, and it would need its own failover
and advice. It deserves another trial where a site needs many more than three gateways, because C divides the key space only in thirds. [Lanes](lanes.md) are that trial, and replace this decision.

## A collapse that needs more than three gateways

In run 1, A and C stayed at zero while B degraded gradually. Each small gateway held 10,900 to 12,800 connections instead of 4,200. In two profiles, the I/O thread
spent about a third of its samples on TLS handshakes, while the event loop was 7 to 12% busy. Five of six gateways advised 98 to 100%.

A terminal whose gateways were silent for one tap connected to the other six, and closed those connections when its own answered.
Both SDKs now use a fourth gateway only when all three have failed explicitly or been silent for 4 s. The cost is that terminals whose three
gateways vanish without a reset refuse taps for those 4 s. With one gateway in each site, nothing changes.

## Faults

Run 3 of C, at 13,000/s, which is 68% of its capacity. Both results miss the aims.

| Fault | Result |
|---|---|
| All nine gateways paused for 3 s | No success for 4 s more, and 0.99 only 18 s after the end. The aim is 3 s |
| One site's servers cut off for 30 to 35 s, while its terminals could reach the other sites | Success was 0.66 for 5 s, fell to 0.01 while 4,200 terminals connected elsewhere, and then stayed at 0.2 to 0.6. It was 0.99 again 6 to 12 s after the end, with one more dip to 0.9 |

Six such gateways have a capacity of about 12,700/s, so the second fault was also an overload: their machines were 95 to 99% busy. The checker found one
violation among 249,402 reversals: a failed tap's money returned one batch, 1.5 s, after its deadline. Its cause was not isolated. No transfer was unsettled.
