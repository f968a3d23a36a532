# Ask all operators, or ask a quorum and hedge

## Problem

A certificate needs three of five votes. Asking all five makes the guarantors, the most expensive role, do 5/3 of the
necessary work. Asking three makes every stall of one of them a delay. Both are built; `ask_all_guarantors` selects.

## Tail latency, in virtual time

`HedgingExperiment`: 3,000 payments, and operators that answer in 2 ms plus an exponential 3 ms and stall for 100 ms in 1%
of their answers. The hedge delay was bounded by 15 and 80 ms and the batch interval was 5 ms. All payments were accepted.

| Operators | Ask all: votes, p50 / p99 / p99.9 ms | Hedge at mean + 4 deviations | Hedge at the 98th percentile |
|---|---|---|---|
| Healthy | 5.00, 9 / 14 / 17 | 3.09, 14 / 49 / 89 | 3.08, 14 / 32 / 37 |
| One slow by 150 ms | 5.00, 10 / 17 / 25 | 3.08, 14 / 49 / 97 | 3.09, 14 / 34 / 50 |
| Two silent | 5.00, 14 / 113 / 124 | 3.10, 14 / 112 / 121 | 3.09, 14 / 113 / 122 |

Two operators that fail, send invalid votes or refuse falsely gave the figures of two silent ones, within 6 ms. The first
estimator was TCP's. It was the wrong model: one stall inflates the deviation, so the next stall is hedged late.

## On a real cluster

30,000/s for 20 s after 45 s of warm-up, on an otherwise idle 32-core AMD EPYC VM without AVX-512 (`verify_us` 42 to 43),
at commit ed7cb96 with `scripts/gateway-trade-offs.py`. **One run each.** "Wait" is the time for which the VM's CPUs waited
for the host during the run; runs with a long wait are slower.

| Case | Success | p50 / p99 / p99.9 ms | CPU µs: total, guarantors | Wait s |
|---|---|---|---|---|
| Hedge, healthy | 0.902 | 64 / 408 / 496 | 714, 431 | 29 |
| Hedge, healthy, no minimum batch interval | 1.000 | 35 / 99 / 135 | 548, 322 | 2 |
| Ask all, healthy | 1.000 | 34 / 88 / 130 | 718, 502 | 14 |
| Hedge, one slow and one silent | 0.995 | 31 / 249 / 342 | 543, 324 | 13 |
| Ask all, one slow and one silent | 1.000 | 38 / 118 / 179 | 703, 467 | 14 |

When it is stable, hedging saves about 23% of all CPU. But the first run shows that it was not always stable, and with
faulty operators it missed 0.999 where asking all did not. Two feedback loops were suspected, though not isolated. Above
the 80 ms cap every round is hedged, which adds work just when there is none to spare. And an idle operator always looks
fastest, so the quorum kept moving to JVMs that had not compiled the vote path. The cap is now 150 ms, and a newcomer must
be twice as fast as a member of the last quorum. **The faulty case was not measured again after that change.**

Hedging is the default, for its capacity. Ask all where capacity is ample and the tail matters most.

## Races and equivocation

This part is reasoned, not measured. A raced spend meets a refusal and then goes to all operators, so it is refused one
round trip later. Two certificates share 2k - n signers and all their votes reach the watchtowers, so a successful double
spend is detected in both modes. A failed attempt yields evidence only if the equivocator was asked for both spends. With
hedging it may not have been asked for the first, and then it has not equivocated.

Not measured: either mode on several machines.
