# The cost of a failed tap

## Problem

Failure doubled the load, and that kept the network in an overload. The samples of [runs 3 and 4](../measurements/where-the-time-goes.md) showed where the work went.

- About half of run 3's failed taps had settled. Each still got a round of votes, for marks that no SDK terminal needs.
- Whenever the list had a backlog, a gateway discarded the lock proofs that came with a reversal. The ledger then signed new ones.
- A reversal cost the ledger's event loop about four certificates. Each looked for an annotation on disk, and each settled one also for a `returned` event, in the turn that holds up all other submissions.
- In calm seconds the gateways sent 42,900 vote requests a second, of which their payment batches explain about 35,000. The intervals of returns were those that 1 s batches need.

## Decision

The intervals follow the batch interval (`ReturnTiming`). The gateway that voids a spend keeps it, encoded and with its proofs, for up to 33 s. In an overload it returns almost nothing for 24 s, and then
[the rate that the deadline requires](../bugs/late-returns.md).

`ReturnCostTest`, at 36-of-60 with six gateways, batches of 30 s and one silent operator. The counts are for each failed tap, from one seed, at 10 to 40 failed taps a second. They were taken when the first lease was 25 s.

| Case | Change | Requests to operators | Bytes with operators | Requests to the ledger |
|---|---|---|---|---|
| A settled tap | No round | 26.6 → 0 | 22 kB → 0 | 2.3 → 1.9 |
| A voided tap | A round every 3 s, not 0.6 | 7.4 → 2.0 | 20 kB, unchanged | 1.2 → 0.9 |
| A race, in its first 10 to 30 s | The same; a round's releases start together; a lease outlasts a release | 111 → 18 | 145 → 109 kB | 3.7 → 1.4 |
| 200 stuck races, for each second at rest | Probes five times less often | 434 → 47 to 73 | 207 → 44 kB | 11 → 1.2, and polls 60 → 12 |

At rest the cost depends on the number of partitions, obstacles and gateways, and not on the number of spends: 20,000 have the same probes as 200. A partition's further attempts are bounded at 5 a second, where it was 24.
The stuck races returned 3.5 s after their operator came back, against 1.1 s.

CPU on six cores at 3-of-4, with one node for each operator and 3,000 taps a second, of which half were aborted. One run each, in µs. The cost of an accepted tap is from a third run without aborts.

| | Gateways | Guarantors | Ledger | All, with the generator |
|---|---|---|---|---|
| An accepted tap | 551 | 331 | 107 | 1,146 |
| A failed tap, before | 641 | 389 | 218 | 1,418 |
| A failed tap, after | 507 | 292 | 196 | 1,125 |

These include the payment that failed, and fixed costs dominate at that rate. The runs do not separate the changes. In two profiles at full size, the lookups and signatures that the ledger now skips were about a quarter of its event loop.

Terminals space their requests while the network fails taps, and gateways join the reversals that they forward. In `LaneOverloadTest` with forwarding, that halved the forwarded calls (1,180 → 550 in 6 s).
Its goodput did not change: 286 to 387 over five seeds, against 318 to 363.

## Not built

| Option | Why not |
|---|---|
| Keep a certificate that formed after its payment's deadline, and submit it after the reversal | Gateways timed out 4% of run 3's voided taps. Most had been refused before any vote, so their return is their first round |
| Put returns into the payments' vote requests | A mark needs the ledger's proof, so guarantors would need a new method. With a round every 3 s or 256 spends, the requests that this would save are under 2% of a gateway's |
| Answer a settled tap without its amounts, which saves a query | Released clients get them |
| Take every return from the ledger's list | Simpler, but each would need a signature and a read on the ledger, which is the bottleneck |

## Costs

- A failed tap's money is back after up to 3 s with the default batches, not 0.8 s. The [first round after a pause](../bugs/ceiling-of-returns.md) no longer waits. If its gateway dies, it takes 35 s.
- Deleting the gateway's hold of reversals removed the only brake on terminals of 0.4.0, which do not space their requests.
- `TerminalFleet` with batches of 1 s, 10 s at three times the gateways' capacity and a fifth of the terminals ignoring the advice is worse. Two runs had a goodput of 1,159 and 340 a second, against 1,325 and 630.
  In the second, overdue returns then held success at or below 0.21 for the 7 s that I watched, where it had reached 0.99. The routing and the admission rule also changed between those runs, and I did not separate them.
