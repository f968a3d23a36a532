# What the speed work gained on one machine

Release 0.4.0 and 604fd715 ran alternately on a 32-core AMD EPYC VM without AVX-512. The workload was `gates.json` with four phases: 30 s at 30,000/s, and 20 s each at 40,000, 50,000 and 60,000/s.
"Host wait" is the time for which the VM's CPUs waited for the host in the whole run. The load generator of 604fd715 polls every millisecond instead of every two, which is worth about 1.5 ms.

| Commit | Host wait, s | Success at 30,000 | 40,000 | 50,000 | 60,000 | p50 / p99 at 30,000, ms | Late returns |
|---|---|---|---|---|---|---|---|
| 0.4.0 | 9 | 1 | 0.99999 | 0.61 | 0.32 | 74 / 107 | Yes |
| 604fd715 | 16 | 1 | 0.99999 | 1 | 0.37 | 34 / 55 | Yes |
| 0.4.0 | 1,001 | 0.19 | 0.15 | 0.12 | 0.18 | 162 / 336 | Yes |
| 604fd715 | 292 | 1 | 0.23 | 0.16 | 0.13 | 38 / 85 | No |
| 0.4.0 | 57 | 1 | 1 | 0.57 | 0.32 | 72 / 103 | Yes |
| 604fd715 | 8 | 1 | 1 | 0.37 | 0.38 | 34 / 52 | No |

No run had another violation or an unsettled transfer.

| At 30,000/s, runs that held it | 0.4.0 | 604fd715 |
|---|---|---|
| Guarantors, µs per transfer | 218, 204 | 191, 197, 193 |
| Gateways | 108, 103 | 115, 125, 114 |
| Ledger | 51, 46 | 42, 46, 43 |
| Watchtowers | 12, 12 | 11, 11, 10 |
| Load generator | 126, 119 | 125, 137, 124 |
| Resident memory of the servers, GiB | 41.4, 41.1 | 37.1, 37.1, 37.0 |

The latency halved, and the CPU time and the capacity did not change. Three times as many batches took up what the cheaper batches saved, and most of the other work was aimed at wide committees.

## Single runs of 7480d36f

| Workload | Host wait, s | Result |
|---|---|---|
| `overload` at 40,000/s, with 30 s at three times that | 28 | A goodput of 19,700/s, or half the capacity; 0.4.0 kept about two thirds. The success was 0.98 after 5 s and 0.9997 after 6. No violation |
| `gates.json` at 30,000/s in three emulated sites | 679 | **A success of 0.001.** It was stopped in the drain, and not checked |
| `stalls` | 694 | A success of 0.41, and late returns |

The last two had a contended host. On a quiet machine, the same three-site run had a success of 0.99999, a p50 of 88 ms, a p99 of 117 and no violation. `stalls` [failed there too](../decisions/single-stalls.md#on-32-cores).

## What stands in the way

- 80,000/s with bursts leaves about 260 µs for a transfer, and it takes 485. No part is larger than a fifth. A terminal's request costs about 40 µs at each end, mostly in the kernel; the seven signature checks take about 90;
  and each commit needs three [wake-ups](../decisions/wake-ups.md) of 25 to 45 µs.
- The load generator takes a quarter of the machine's work, and several times as much in an overload, when the servers need the cores.

## With holds, offline gates, the acquirer's API and gateway weights

`gates.json` ran at 30,000/s for 30 s, alternating, on a host that was contended in every run. No run had a violation.

| Commit | Servers' CPU per transfer, µs | Success | CPU time that the host withheld, s |
|---|---|---|---|
| f007e6aa | 613, 471, 359 | 0.61, 0.79, 1 | 568, 583, 180 |
| 088ff1e5 | 391, 450 | 1, 1 | 213, 824 |

**These runs cannot show whether the features stay within 3%.** The least contended run of each differs by +8.9%, but the load generator's CPU also rose by 18%, and the later commit's own runs differ by 15%.

## Before the release

Release 0.4.0 and ffdf3927, which has the code of f005f61a, alternated on 32 cores. `gates.json` ran for 30 s at 30,000/s, and for 15 s each at 40,000 and 50,000/s. The CPU time is that of the first 30 s, read from `/proc` and divided by the offered rate.

| Commit | Seed | Host wait, s | Success at 30,000 | 40,000 | 50,000 | p50 / p99 at 30,000, ms | Servers, µs | Guarantors; gateways; ledger; watchtowers | Generator | Late returns |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 660234229 | 17 | 0.99999 | 0.99999 | 0.43 | 77 / 110 | 412 | 230; 114; 55; 13 | 132 | Yes |
| ffdf3927 | 936217866 | 44 | **0.83** | 1 | 0.77 | 39 / 231 | 449 | 223; 153; 61; 12 | 170 | No |
| 0.4.0 | 983267400 | 49 | 0.99999 | 0.99999 | 0.56 | 72 / 104 | 367 | 207; 104; 45; 11 | 119 | Yes |
| ffdf3927 | Not recorded | 145 | 1 | 1 | Failed | 39 to 41 / 81 to 136, in each 10 s | | | | Not checked |
| 0.4.0 | 206260013 | 59 | 0.99999 | 0.99999 | 0.51 | 71 / 102 | 356 | 201; 100; 44; 11 | 114 | Yes |
| ffdf3927 | 387201153 | 32 | 1 | 1 | 0.19 | 38 / 111 | 416 | 222; 136; 46; 12 | 145 | Yes |

The fourth run reached the script's limit of 430 s during the check, so only its progress lines exist. No other run had another kind of violation or an unsettled transfer.

**Every target is missed.** The median is half that of 0.4.0, the capacity is the same, and the servers take about 1.18 times the CPU time instead of 0.55. These runs are also worse than those of 604fd715 above, which had a p99 of 52 to 85 ms and
114 to 125 µs in the gateways. **Neither that difference nor the stall at 30,000/s was isolated.** The candidates are the features since then, and the [warm-up's limit of two cores](../decisions/gateway-restarts.md), which can leave more compilation to the load.
Three sites, `stalls` and `chaos` were not run on this commit.
