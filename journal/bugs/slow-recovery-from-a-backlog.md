# Gateways recovered slowly from a backlog

**Found by** an independent tester (a model), who saw that `FlowControlTest` allowed gateway-bound clusters 6 s to recover from a pause, and the README 2 s.

**Cause.** Counting the gateways' simulated CPU time by method showed three kinds of wasted work.

| Waste | Fix |
|---|---|
| A terminal took a fast refusal as its latency, so it hedged each payment that was admitted. That added over 40% to the requests | Repeated refusals for overload end hedging until the next answer, in both SDKs |
| A gateway admitted requests that had waited 50 ms. A payment waits again at each of its steps, so those got their votes and timed out | For 2.5 s after a backlog, the limit is 7% of the timeout while requests are being refused |
| Reversal batches began at full size and took up to a third of the CPU time while payments failed | In those 2.5 s they have the least size, and start every 800 ms |

| Share of the taps accepted, by second after a pause of 3 s | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before | 0.03 | 0.20 | 0.34 | 0.50 | 0.74 |
| A prototype of the fix, the worst of four seeds | 0.38 | 0.85 | 1 | 1 | |

**Cost.** After a stall, reversals are up to 2.5 s later [while payments fail](pause-delayed-reversals.md), at most once in 12.5 s.

One run of `recovery/gateway-pause.json` at 20,000/s with seed 904417, on 32 cores of which the host took 11%, accepted 14% in the first second after the pause, 92% in the second, and all taps later.
It failed the checker: 5 of 58,574 failed taps returned one batch late. Three runs of 0.3.0 (seeds 572779, 102899 and 72829) reached 23 to 32% and then 99.5% on a VM with AVX-512, and their checker excused late returns after an overload.

**Tests.** `FlowControlTest`, `PaymentDispatcherTest` and `terminal.test.ts`.

## What failed

| Attempt | Result |
|---|---|
| Apply the shorter wait only after an admitted payment has timed out | Recovery in 4 s or more |
| Let a refusal leave the terminal's latency unchanged | 2 s slower than ending the hedges |
| A limit of 5% | Reversal batches alone exceeded it, and one run had not recovered after 5 s |
| Raise the advice only while the event loop has no queue | No gain |

At three times the capacity, goodput over 10 s was 50% of it. The variants with the smaller batches reached 65 to 71%, and none the 90% that the test asks for.
The first second is lost before terminals have advice, which alone costs a tenth, and its 3,000 failed taps must then be reversed.

## Terminals that all ignore the advice

No gateway that reads its requests can keep half its goodput in that test. With 800 acceptances a second, 4,800 shoppers and their retries send about 11,000 requests a second.
Receiving one costs the simulated gateways about 0.28 ms before any of their code runs, which is all of their three cores. A gateway cannot tell which request to skip without receiving it.
