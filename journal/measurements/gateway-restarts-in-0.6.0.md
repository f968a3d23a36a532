# Gateway restarts, chaos and the cost of a tap, against 0.5.0

All runs alternated on an otherwise idle AMD EPYC machine with 32 virtual cores, unless stated. [The decision](../decisions/gateway-restarts.md#faults-in-the-warm-up-and-a-slow-start) has the changes.
The new commits also contain other changes of admission, hedges and returns, so the first two tables do not isolate those of the warm-up.

## `stalls` and `chaos`

**One pair for each seed, and shorter than shipped:** `stalls` for 70 s after 60 s of warm-up, and `chaos` for 90 s. Each cell has the success, and that of the worst 10 s.

| Workload, seed | 6fb9c58e | 14574f75 |
|---|---|---|
| `stalls`, 771403 | 0.74 in the 10 s of the kill, and 0.997 to 1.0 in five others. A timeout of 275 s ended it before the check | 0.99996, 0.9997 |
| `stalls`, 309417 | 0.797, 0.237, with 1,084 late returns | **0.9961, 0.973** |
| `chaos`, 582211 | 0.9927, 0.935 | 0.99996, 0.9997 |

The new commit had no violation and nothing unsettled. All but 3 of the 5,446 failures of seed 309417 fell into the 4 s after a gateway's SIGTERM, and their cause was not isolated.

## `gates` at 30,000/s

It ran for 30 s after 70 s of warm-up, with new seeds. Every run had a success of 1.0 and no violation.

| Commit | Servers' CPU time, µs per transfer | p99, ms |
|---|---|---|
| 6fb9c58e | 363, 364, 357 | 58, 59, 58 |
| c532fd2a | 405, 364, 364 | 75, 60, 54 |

The ratio of the medians is 1.003, and that of the worst pair 1.12. Later commits were not measured.

## One kill of a gateway

The traffic of `stalls` ran for 40 s after 45 s of warm-up, at a confirmation depth of 2. The second series also paused a gateway for 3 s. Each cell is one run's success. None had a violation.

| Series | Code | Plain | Optimizing compilers at `SCHED_IDLE` | Separate cores |
|---|---|---|---|---|
| 1 | 0dc8a88b | 0.647* | 0.757 | 0.406 |
| 1 | No private network at a restart, and two compiler threads for each generator process | 0.844 | 0.998 | 0.977 |
| 2 | fb8f7e6c with the slow start | 0.369*, 0.752 | 0.650 | |
| 2 | The same with faults in the warm-ups of gateways and generator | 0.521*, 0.690 | 0.913 | |

\* The host withheld over 400 CPU-seconds.

Both series preceded the faster end of the advice. In the runs below 0.9, terminals refused 65 to 95% of the refused taps by themselves, mostly after the latency had recovered.

## A rolling restart on five shared cores

Three gateways restarted in turn at 700/s, with 1,000 terminals, 3-of-3 and three emulated sites, for 130 s. The machine was busy with other work.

| Commit | Success | Worst 10 s | Runs with late returns |
|---|---|---|---|
| 6fb9c58e | 0.255, 0.223 | 0, 0 | 2 |
| c532fd2a | 0.932, 0.841 | 0.38, 0.12 | 1 |

So an upgrade still fails payments where the nodes lack spare cores.
