# Committees of 30 to 64

## Problem

Several rules assumed five members. One failure asked every spare operator, each operator's request was prepared separately, member
sets were `int` masks, a retirement moved every wallet within five minutes, and an outbox copy went to the nearest peer, which may share a site.

## The vote round

`HedgingExperiment K N`: 10,000 payments in virtual time, one seed. Each cell has votes per payment, then p99 / p99.9 in ms.
"Saturated" means that every operator takes 30 ms plus an exponential 25 ms. All payments were accepted.

| 18-of-30 | Healthy | One slow by 150 ms | Twelve silent | Three sites | Saturated |
|---|---|---|---|---|---|
| Before: two hedges, to all spares | 20.01, 63 / 69 | 20.10, 64 / 71 | 20.60, 140 / 149 | 19.63, 92 / 106 | 20.12, 218 / 234 |
| One hedge, for the shortfall | 18.46, 63 / 80 | 18.48, 66 / 77 | 18.44, 140 / 147 | 18.42, 105 / 125 | 18.59, 218 / 254 |
| The same, asking k + 1 (chosen) | 19.32, 50 / 60 | 19.31, 50 / 58 | 19.39, 139 / 145 | 19.36, 62 / 86 | 19.61, 174 / 201 |
| The same, asking k + 3 | 21.24, 45 / 47 | 21.25, 45 / 48 | 21.31, 140 / 146 | 21.29, 57 / 64 | 21.37, 133 / 149 |

| 5-of-7 | Healthy | One slow by 150 ms | Two silent | Three sites | Saturated |
|---|---|---|---|---|---|
| Before | 5.18, 54 / 62 | 5.19, 56 / 113 | 5.19, 132 / 142 | 5.17, 77 / 101 | 5.24, 197 / 225 |
| Chosen | 5.10, 54 / 62 | 5.11, 54 / 65 | 5.10, 131 / 142 | 5.10, 75 / 102 | 5.14, 195 / 217 |
| Without the standby factor | 5.10, 54 / 66 | 5.11, 57 / 122 | 5.10, 132 / 142 | 5.09, 82 / 113 | 5.13, 199 / 229 |
| Without the standby penalty | 5.11, 55 / 63 | 5.11, 55 / 69 | 5.10, 133 / 142 | 5.11, 78 / 101 | 5.14, 198 / 221 |
| Ask all | 7.00, 42 / 45 | 7.00, 44 / 122 | 7.00, 133 / 141 | 7.00, 62 / 69 | 7.00, 119 / 137 |

The two earlier delays, a percentile and a median with a budget, existed because a stalling operator raised the first and an overload
exhausted the second. `HedgeDelay` tells the cases apart by who wins: a spare beats a stalled operator, but not one that is as slow as itself.
Only a hedge that loses raises the delay. The median, the budget, the minimum latency, the second gain and the separate failure average went with it.

The shortfall is scaled by the share of the asked members that failed. With twelve of thirty down, the spares are as likely to be down as the others,
and asking for exactly the shortfall would take several delays.

Rotating the quorum over equally near operators was not built. Each further operator pays a batch's fixed cost and needs the lock proofs. The ranking moves
load once an operator's queue makes it half as slow again as a spare.

A payment is encoded once, on the thread that validates it, and a request is a concatenation. One table of known locks with a bit for each operator
replaces one table each, which would have taken up to 960 MiB for sixty.

## Gateway and ledger cost

Decoding a bundle hashed the same tree once for each operator, and the ledger searched the committee twice for each vote. Both now happen once for each run of equal trees or each root.

The bytes depend on the size of a bundle, because each operator adds a key, a signature and a pruned tree to it. Bundle bytes per transfer, in the simulator:

| Certificates in a bundle | 3-of-5 | 18-of-30 | 36-of-60 |
|---|---|---|---|
| 75, as at 15,000/s with three gateways and two partitions | 206 | 296 | 398 |
| 15 | 235 | 458 | 688 |

With the ledger's other 320 bytes, 36-of-60 should take 1.4 times the disk of 3-of-5 in the first row, and 1.85 times in the second. The aim is 1.5.
Real processes did not confirm that. These runs had 3,000/s, one node per operator and five times the batch interval, on an overloaded machine:

| Committee | Gateways, µs | Ledger, µs | Ledger, bytes | `verify_us` | Reversals, from the warm-up |
|---|---|---|---|---|---|
| 3-of-5 | 281 | 84 | 528 | 35 | 0 |
| 36-of-60, two runs | 350, 486 | 135, 185 | 1,074, 1,159 | 50, 44 | 16,565, 19,448 |

The reversals may have settled in the measured interval, or the bundles may have been smaller than intended; neither was isolated. A tag for "the same tree
as the previous root" would, by calculation, more than halve a vote's bytes. It was not built, because it changes a released format.

### Compressed bundles

The ledger now compresses a bundle in its own log, with zlib at its fastest level, on the thread that verifies it. No wire format changes.
It does so only for committees of more than 31, which no earlier release supports, so that it needs no rules version. Per transfer at 36-of-60,
for the bundles of `BundleCompressionTest`, on a busy machine:

| Certificates in a bundle | Bytes | Compressed | µs |
|---|---|---|---|
| 15 | 687 | 401 | 12 |
| 50 | 461 | 230 | 2.0 |
| 75 | 421 | 205 | 2.5 |

With the other 320 bytes, that is by calculation 1.0 to 1.3 times the disk of 3-of-5. The run on separate machines was not repeated.

## Twelve operators down, and a lost site

The guess was that rounds keep waiting for dead operators. `WideOutageTest` refutes it: with separate terminals and three sites, no tap fails when twelve of
thirty fail at once. But no spare is left, so each stall of a remaining operator is a stall of the network. One of 400 ms failed 15 to 25% of that second's
attempts. That fits the [real run](../measurements/committee-trade-off.md#faults), whose failures came 39 s after the fault, and no selection of operators can prevent it.

The selection still had two faults. The surplus member was always a dead one, and a silent one kept each round in the gateway's heap for 2 s. And a hedge
gave a silent operator a sample far below its estimate, which improved its rank. Both are fixed; their effect on a real run was not measured.

Two runs on real processes had 8 shared cores and a longer warm-up. At 500/s, a 20-of-32 committee lost twelve operators without a failed tap. At the 2,000/s of
`twelve-down.json` those cores were overloaded before the fault: 44% succeeded, and the money of some failed taps returned late.

Success in each second after one site's gateways and operators go silent, at 300/s, with a third of the terminals in that site:

| Gateways in each site | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.955 | 0.997 | 0.997 | 0.997 | 0.993 | 1 | 1 | 1 | 1 |
| 2 | 0.789 | 0.923 | 0.975 | 0.987 | 0.987 | 1 | 1 | 1 | 1 |
| 3 | 0.655 | 0.630 | 0.645 | 0.622 | 0.698 | 0.902 | 0.962 | 0.961 | 0.997 |

So terminals do move. The simulation has no CPU cost for their handshakes.

## Leaving a committee

| Option | Why not |
|---|---|
| At the next maintenance, as before | 80 million transfers that start within five minutes |
| Only at renewal | Three weeks even for a small network, whose issuer may be leaving 3-of-5 |
| A random delay in each wallet | It must be stored, and a wallet does not know how many others there are |
| The ledger raises a bound on the key hash by 500 locks a second | Chosen. It needs no state on any disk, and a network of up to 500 locks behaves as before |

In `committees/member-change` at 200/s on the same machine, 2,382 wallets moved and all 13,989 taps were accepted, 98.5% within 300 ms.
In `committees/six-colluders`, 300 second certificates convicted all six, and the slowest evidence took 334 ms. One run each.

The load generator decides with the SDK's `CommitteeSelector`, but funds its new locks as top-ups. `WideCommitteeTest` moves real wallets by transfers while they pay.

## Sites

Released clients reject unknown keys in `network.json`, so the sites are a gateway setting. A gateway that reaches no other site refuses. Accepting
with two local copies would lose accepted payments in a second failure, and a third of the operators is no quorum anyway.

## Twelve operators down

One run of `committees/twelve-down.json` on an idle 32-core VM, at 2,000/s, accepted every tap with a p99 of 80 ms and no violation.
