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
be twice as fast as a member of the last quorum. 
## A quiet comparison with dishonest operators

10,000/s for 30 s at commit 2d82cde, on the same kind of VM (`verify_us` 42 to 43), with `scripts/adversary-cases.py`. One
run each. Every run had success 1.0 and no violation. The slow operator answers 400 ms late.

| Operators | Mode | p50 / p99 / p99.9 ms | CPU µs: total, guarantors | Wait s |
|---|---|---|---|---|
| Healthy | Hedge | 29 / 50 / 62 | 896, 579 | 7 |
| One slow, one silent | Hedge | 26 / 45 / 60 | 783, 487 | 1 |
| One sends garbage, one refuses falsely | Hedge | 26 / 43 / 55 | 818, 514 | 6 |
| Healthy | Ask all | 27 / 41 / 54 | 1,079, 750 | 5 |
| One slow, one silent | Ask all | 28 / 46 / 58 | 1,101, 769 | 17 |

Two bad operators delay nothing in either mode: the differences are within the noise between runs (a healthy run at
7b2945d had a p99 of 39 ms). The faults lasted from the start, so the runs do not show the first rounds after a fault;
`OperatorBehaviorTest` bounds those. With two operators out, every stall of the other three is a delay in both modes.

Hedging is the default: it saves 17 to 29% of all CPU, and its p99 is at most 9 ms higher. Ask all where capacity is ample
and the tail matters most.

## The hedge delay: 98th percentile or median

Across three sites the 98th percentile learned the operators' collector pauses, and so became the tail. An operator that
stalls in more than 2% of its answers could also raise it at will. Since 82e7d6a a round hedges at 1.5 times the median
plus 5 ms, within a budget of 5% of the rounds, and the penalty for a new member of the quorum covers only its queueing,
not its distance. `HedgingExperiment`, 10,000 payments, as votes per payment and p99 / p99.9 ms:

| Operators | Ask all | 98th percentile | Median with a budget |
|---|---|---|---|
| Healthy | 5.00, 23 / 26 | 3.08, 38 / 44 | 3.10, 37 / 41 |
| One stalls for 400 ms in 4% of its answers | 5.00, 22 / 26 | 3.09, 41 / 71 | 3.10, 36 / 40 |
| Three sites, with pauses of 80 ms | 5.00, 35 / 49 | 3.10, 64 / 77 | 3.11, 59 / 73 |

Under congestion every operator exceeded the 150 ms cap and a fifth of the rounds were hedged, so since 0f4ba9b a round
without budget waits for at least three times the median, up to 300 ms. [One delay](wide-committees.md) has since replaced both.

## Races and equivocation

Asking all was not run with races or equivocators, so this comparison is reasoned. A raced spend meets a refusal and then goes to all operators, so it is refused one
round trip later (see races.md). Two certificates share 2k - n signers and all their votes reach the watchtowers, so a successful double
spend is detected in both modes. A failed attempt yields evidence only if the equivocator was asked for both spends. With
hedging it may not have been asked for the first, and then it has not equivocated.

With hedging, one equivocator and 60,000/s at commit 6b8853a, 1,201 double certificates were made, and the slowest
evidence took 534 ms, against an aim of 500. That run's success was 0.976: the attack's first second had a p99 of 717 ms,
probably from recompilation, and from the fourth second on it was 50 to 88 ms.
