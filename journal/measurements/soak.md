# The soak runs

## Problem

`workloads/soak.json` should run for 20 minutes at 12,200/s with no violation, a success ratio of 0.999, a live heap growth of at most
1.1 for every role, and 2 million closed locks. The [only earlier run](../decisions/small-and-closed-locks.md#a-short-soak) had a quarter of that rate
on an overloaded machine.

**No run has met all of these limits, and none lasted 20 minutes.** The machine was available for 15 minutes at a time, including start-up.

## Runs

    ./signonce bench --workload workloads/soak.json --duration SECONDS --run-directory run --output json > report.json
    python3 journal/scripts/soak-summary.py report.json run

Each ran on a fresh 32-core AMD EPYC VM (family 25, Zen 3) with nothing else on it. Its host had other tenants. The 37 nodes and the
generator used about 9 cores.

| | 1 | 2 | 3, with the cache change below |
|---|---|---|---|
| Based on | `3e98f02` | `6ada04a` | `a9b7ff6` |
| Measured interval | 180 s | 540 s | 570 s |
| Time that the VM's CPUs waited for the host | 27 s | 166 s | 282 s |
| Faults | 6 | 18 | 19 |
| Violations; unsettled | 0; 0 | 0; 0 | 0; 0 |
| Success ratio | **0.9989** | **0.9771** | **0.9815** |
| The same in the worst 10 s | 0.990 | 0.276 | 0.480 |
| p50 / p99 ms | 49 / 73 | 49 / 76 | 47 / 190 |
| Heap growth: gateway | 1.057 | 1.097 | **1.112** |
| Guarantor | 1.019 | 1.020 | 1.039 |
| Ledger | 1.098 | 1.053 | 1.048 |
| Watchtower | 1.006 | 0.941 | 0.969 |
| Closed locks | 494,636 | 1,360,713 | 1,455,059 |
| Unfunded attempts | 0 | 0 | 0 |
| Reversals, none late | 31,706 | 122,640 | 117,036 |
| CPU µs per transfer | 776 | 781 | 731 |

Locks close at about 2,450/s, which extrapolates to 3 million in 20 minutes. The faults hit guarantors, a ledger mirror and a watchtower.
The seed kills no gateway and no ledger primary in its first 570 s.

## Which attempts failed

| Cause | Failed attempts | Evidence |
|---|---|---|
| The host withheld CPU | 128,400 in seconds 546 to 566 of run 3 | `/proc/stat` showed up to 15 stolen cores in those seconds, and at most 0.6 in every earlier one. The success ratio until then was about 0.9998. |
| Probably the same | 148,700 in seconds 19 to 29 of run 2 | No fault had begun at second 19. Steal time was not recorded by second. The other seconds had about 0.9994. |
| The heap samples' full collections | 1,200 to 1,600 for each round; all failures of run 1 | The time matches the gateways' turn in the round. The pauses themselves were not timed. |
| A guarantor restarted with an empty disk | 708 at second 496 of run 2 | The same fault cost nothing in run 3. |

## Heap

The gateways' `long[]` and `int[]` grew by 4 and 2 MiB in run 1, and by 8 and 4 MiB in run 2. `KnownLocks` doubled with the count of locks
ever seen, up to 48 MiB. Its last step, of 24 MiB, would have fallen into the second half of a 20-minute run. It now reaches that bound after
16,384 locks. This saves no memory: a gateway has its final size within seconds. Growing only after capacity misses was rejected on paper,
since every gateway failover looks like such misses.

In run 3 those arrays grew by under 2 MiB. Its final sample fell into the starved seconds, and the growth was mostly `byte[]` and `Hash`
objects. That suggests queued payments and reversals, but no later sample confirms it.

The ledger's `double[]` grew by 6 MiB in run 1 and not at all in run 2; `KeyTableCache` holds up to 18 MB. Its `long[]` grew by 2 to 4 MiB
in the longer runs. The guess is the index entries since the last snapshot, which was not verified.

## Samples without a pause

The class histograms above needed a full collection. A sample is now the sum of the live bytes that G1 logs for each region after a concurrent marking.
It takes two cycles, because one counts everything that its first pause promotes as live. The histograms are gone; take one with `jcmd` when a ratio is too high.

A rehearsal of 240 s at 2,500/s, with three operators and one watchtower, failed no tap in the 30 s from the first sample on. Its ratios say little: 1.16 for the
gateways, whose payment ID table was not yet full, 1.11 for the ledger, and 4.4 for the watchtower, which was killed just before its first sample.

A second one, of 720 s at 8,000/s without faults, shared 8 cores with other clusters. Success was at least 0.9997 during the first samples. From second 410 on it was
overloaded, probably by those clusters, so its success of 0.71 and its ratios of up to 1.75 include a backlog of reversals. It had no violation.

## The whole workload

On an idle 32-core VM, `soak.json` ran for 1,130 measured seconds at 12,200/s, through 39 faults. Then the VM's 23 GB of free disk were full, and nodes halted.
The ledger nodes held 12 GB and the guarantors 7.5 GB. The mean success of those 113 intervals of 10 s was 0.99978. All were 1.0 except the two around a gateway's kill and restart, 0.975 and 0.9998.
There is no final heap sample and no history check, so the heap ratios and the absence of violations are not shown. Give the run at least 30 GB.
