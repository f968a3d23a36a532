# Cost of the safety rules

## Problem

Guarantors of a 3-of-5 committee now record every settled spend, the ledger holds reserves, and gateways track payment IDs and
merchants. Is `peak` slower than in the first release (`9f6e65e`), and where?

It is. The one run without overload cost 198 µs per transfer against a median of 185 µs, nearly all of it in the guarantors.
At 80,000/s the release met 0.999 in five of six runs. The new code met it in none of three, and in one of three after the changes below.

## Runs

    ./signonce bench --workload workloads/peak.json --rate 80000 --duration 30 --output json

Each series ran on a fresh, otherwise idle 32-core AMD EPYC VM without AVX-512. The rows are in the order of the runs. "Host wait" is how long
the VM's CPUs waited for the host during the whole run of about 225 s. No run had a violation or an unsettled transfer.

| Commit | Within 300 ms | Worst 10 s | p50, ms | p99, ms | CPU, µs | Guarantors | Gateways | Ledger | Watchtowers | Generator | Disk writes, B (guarantors') | `verify_us` | Host wait, s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| `9f6e65e` | 0.982 | 0.947 | 42 | 305 | 216 | 96 | 49 | 27 | 6 | 39 | 2,411 (734) | 42.4 | 21 |
| `fdf312d` | 0.977 | 0.933 | 44 | 340 | 234 | 109 | 53 | 28 | 6 | 38 | 2,770 (1,141) | 42.5 | 3 |
| `9f6e65e` | 1.0 | 1.0 | 37 | 63 | 190 | 83 | 44 | 23 | 6 | 35 | 2,219 (721) | 42.5 | 1 |
| `fdf312d` | 0.972 | 0.917 | 46 | 414 | 237 | 110 | 55 | 27 | 6 | 38 | 2,805 (1,149) | 42.5 | 2 |
| `9f6e65e` | 1.0 | 1.0 | 45 | 88 | 215 | 93 | 50 | 26 | 6 | 40 | 2,430 (719) | 44.6 | 986 |
| `fdf312d` | 0.973 | 0.948 | 48 | 354 | 245 | 114 | 58 | 28 | 6 | 39 | 2,782 (1,148) | 43.0 | 9 |
| **Second series** | | | | | | | | | | | | | |
| `9f6e65e` | 1.0 | 1.0 | 37 | 65 | 191 | 83 | 43 | 24 | 6 | 35 | 2,233 (720) | 43.7 | 10 |
| `f8fefb9` | 0.987 | 0.961 | 43 | 231 | 226 | 105 | 51 | 27 | 6 | 37 | 2,710 (1,132) | 42.8 | 35 |
| `9f6e65e` | 1.0 | 1.0 | 37 | 66 | 185 | 80 | 43 | 22 | 6 | 35 | 2,247 (723) | 42.6 | 16 |
| `f8fefb9` | 1.0 | 1.0 | 37 | 68 | 198 | 93 | 43 | 23 | 5 | 34 | 2,768 (1,121) | 42.4 | 16 |
| `9f6e65e` | 1.0 | 1.0 | 36 | 63 | 182 | 78 | 43 | 22 | 5 | 34 | 2,262 (722) | 47.3 | 6 |
| `f8fefb9` | 0.969 | 0.907 | 52 | 377 | 244 | 112 | 56 | 29 | 6 | 41 | 2,818 (1,137) | 47.6 | 192 |

The two failed runs of the second series had the longest host waits, but those of the first series failed on a quiet host. In both
of the second series, the overload began in the 15th second, which has a burst. A run with overload costs more in every role, also for the release,
so only runs without it show the cost of the code.

## Where the cost is

The guarantors' log grows 5/3 as fast, because five operators instead of three write each spend to three members. The following figures are thread
CPU times from microbenchmarks on an overloaded machine, so they are rough.

| Suspect | Result |
|---|---|
| Six more table updates | 0.8 to 1.0 µs each |
| Followed records arrive out of offset order | No measurable cost; duplicates for a fifth of the records add about 0.2 µs on average |
| The sweep of a full table | About 170 ms for each replica and round. Three members of all five operators now do it for each shard, at about the same time |
| The Ed25519 module | Unchanged: 8 µs with hints and 11 to 12 µs without, at both commits |
| The gateways' fingerprint tables | 0.6 µs and 70 B of garbage for each payment |

That explains about 7 of the guarantors' 12 µs. The rest is probably decoding, TLS and fsync for the feed and its replication. A profile at 20,000/s on
the overloaded machine mostly covered the drain and was of no use.

## Changes between the series

- The sweep spreads its steps over the batch interval, with up to 50 ms between them instead of 2 ms.
- A follower polls after 100 ms instead of 500 ms if the last page was large, so its bursts are a fifth as long.
- The cache of written spend IDs holds 262,144 instead of 65,536. A settlement delay of seconds no longer makes a primary write its own votes again.
- The fingerprint table reuses its arrays and tags its slots: 0.4 to 0.6 µs and no garbage.

The median fell from 237 to 226 µs, which is within the spread of the runs. Other commits also lie between the two series, so no gain is established.

## Before and after the module split

The same command at 70,000/s, on another such VM. `3b2a09f` has the new rules, the gateway's state machine and the Prometheus client. `bb208c2` adds the module
split, sealed validation results, the ledger lookup for retries and the changes above.

| Commit | Within 300 ms | p99, ms | CPU, µs | Host wait, s |
|---|---|---|---|---|
| `3b2a09f` | 0.431, 1.0, 0.961 | 289, 77, 471 | 357, 217, 251 | 2,647, 31, 5 |
| `bb208c2` | 0.401, 1.0, 1.0 | 1,008, 75, 71 | 370, 226, 224 | 2,093, 4, 7 |

The first pair ran on a starved host. The later commit has the lower median and passed more often, but its runs without overload cost 3 to 4% more than the
earlier commit's only one. Both differences are within the spread.

## At 5-of-7

`races` met 300 ms for only 90% of its taps on a busy host, so it ran alternately with the release, both at 5-of-7, 10,000/s and `--duration 30`. Guarantors do not
follow the ledger there, and the two cost the same.

| Commit | Within 300 ms | p99, ms | CPU, µs | Host wait, s |
|---|---|---|---|---|
| `9f6e65e` | 0.813, 1.0, 1.0 | 782, 148, 52 | 1,948, 1,672, 1,743 | 476, 84, 4 |
| `bb208c2` | 0.846, 1.0, 1.0 | 762, 106, 73 | 1,941, 1,664, 1,791 | 499, 10, 10 |

The release's first run also had violations, whose kind was not recorded.

## On eight cores

A whole 5-of-7 cluster of 37 processes saturates an 8-core VM at 1,000/s, in the release too: 76% within 300 ms there, against 61%, and 8% against 12% at 2,000/s
(one run each). Such machines cannot stand in for the 32-core one.

## Not done

Keeping followed spends only on the primary would save four of the six extra writes. Every failover would then have to read the ledger's history before
it refuses settled coins; see [following settled spends](../decisions/following-settled-spends.md). The capacity of the new code, which is below 80,000/s on a busy host,
was not searched for.
