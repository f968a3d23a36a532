# What races cost honest payments

## Problem

With 66,000 races a minute beside 10,000 honest payments a second, the honest p99 must stay within 1.2 times that of the
same run without races. It was 1.31 times, and the races added 58% to the CPU time.

## Cause

A race is not one more payment. It reaches all five operators in small requests, and a request costs messages and an
fsync at three replicas however few spends it holds. Counted by `scripts/adversary-cases.py`, per second:

| Run | Vote requests | Guarantor fsyncs |
|---|---|---|
| No cheating, 7b2945d | 1,815 | 5,216 |
| Races, b11b5ee | 4,663 | 8,574 |
| Races, completions gathered for 200 ms, 7b2945d | 4,023 | 8,478 |
| Races, further operators asked after the first quorum's answers, aa0b4e1 | 3,512 | 8,198 |
| The other attacks without races, aa0b4e1 | 1,932 | 5,425 |

By calculation about 1,000 requests a second are the cheaters' own, sent straight to the guarantors, and they explain
about 3,000 of the added fsyncs. No gateway can batch those. On one machine all nodes share a disk that does about
11,000 fsyncs a second, which is the likely path from races to honest latency.

## Latency

30 s at 10,000/s on a 32-core VM, one run each, all with success 1.0 and no violation. "Wait" is the time for which the
VM's CPUs waited for the host.

| Commit | Without: p99 ms (wait s) | With races: p99 ms (wait s) | Ratio |
|---|---|---|---|
| 2d82cde | 50.4 (7), no cheating at all | 59.1 (2) | 1.17 |
| 7b2945d | 38.7 (2), no cheating at all | 56.3 (91) | 1.46 |
| 0f4ba9b | 70.7 (29), the other attacks kept | 109.6 (225) | 1.55 |
| aa0b4e1, on another VM with no other work | 30.8, the other attacks kept | 32.1 | 1.04 |

In the last pair the races added 18% to the CPU time (1,209 against 1,027 µs per transfer), and a raced tap was refused
within 31 ms at p99. The wait was not measured there, and `verify_us` was 55 without races and 47 with them, so the ratio may
be too low. Of the others, only the first pair had a quiet host on both sides.

The worst seconds are often the first few, also without races: the
workload's other attacks begin there, on code that has not run before.
