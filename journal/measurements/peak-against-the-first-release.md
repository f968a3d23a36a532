# The peak workload against the first release

## Problem

Flow control, access control, closed locks and the ledger's storage all changed after the first release, `9f6e65e`. Their combined cost at
the peak rate was unknown.

## Runs

    ./signonce bench --workload workloads/peak.json --rate 80000 --duration 20 --output json

`9f6e65e` and the code of `66c5ef4` ran alternately, in the order below, on a fresh 32-core AMD EPYC VM (family 25, Zen 3) whose host had
other tenants. Each used its own generator, defaults and `peak.json`. Both files describe the same traffic on a 3-of-5 committee.

Every run accepted 80,051.5 transfers a second with a success ratio of 1.0, no violation and nothing unsettled. The five role columns and
the total are CPU µs per transfer. Steal time is for the measured 20 s; the wait for the host's CPUs is for the whole run.

| Commit | Total | Gateway | Guarantor | Ledger | Watchtower | Generator | p50 / p99 / p99.9 ms | `verify_us` | Steal s | Wait s |
|---|---|---|---|---|---|---|---|---|---|---|
| `9f6e65e` | 192.6 | 42.8 | 84.3 | 24.2 | 5.5 | 35.7 | 38 / 106 / 165 | 43.8 | 4.6 | 293 |
| `66c5ef4` | 215.6 | 45.8 | 105.1 | 31.6 | 5.7 | 27.5 | 76 / 128 / 159 | 50.3 | 0.7 | 132 |
| `9f6e65e` | 181.5 | 41.5 | 80.2 | 20.9 | 5.4 | 33.5 | 36 / 61 / 74 | 43.0 | 0.1 | 3 |
| `66c5ef4` | 185.3 | 39.5 | 89.8 | 26.0 | 5.3 | 24.7 | 68 / 103 / 119 | 42.7 | 0.1 | 7 |
| `9f6e65e` | 190.4 | 43.3 | 84.5 | 21.8 | 5.7 | 35.1 | 37 / 65 / 82 | 43.0 | 0.1 | 2 |
| `66c5ef4` | 210.6 | 44.3 | 101.8 | 30.3 | 5.9 | 28.2 | 74 / 114 / 132 | 42.3 | 1.0 | 13 |

## Result

**The newer code is slower on this workload.**

| Median | `9f6e65e` | `66c5ef4` | Ratio | Ranges overlap |
|---|---|---|---|---|
| Total CPU µs | 190.4 | 210.6 | 1.11 | Yes |
| Without the generator | 155.3 | 182.4 | 1.17 | No |
| Guarantor | 84.3 | 101.8 | 1.21 | No |
| Ledger | 21.8 | 30.3 | 1.39 | No |
| Gateway | 42.8 | 44.3 | 1.04 | Yes |
| Generator | 35.1 | 27.5 | 0.78 | No |
| p50 ms | 37 | 74 | 2.0 | No |
| p99 ms | 65 | 114 | 1.7 | Yes |

No change was timed alone. Guarantors now ask the ledger about every spend, which would add to both roles, and a loaded gateway starts a
batch only every 30 ms, which would add latency. Both are guesses. The runs do not compare capacity, and the
[baseline](baseline.md), `d6bb095`, was not run again.
