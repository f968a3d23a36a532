# Workloads with faults accept under 99.9% of the taps in time

**Found by** an independent tester (a model). On 32 cores, `chaos` with seed 27638274 reached 0.945, `fallback` with seed 23910378 0.9966, and `respend` with seed 7629944 0.9975. No promise about money was violated.

**Fixed in part.** The three runs were not repeated on 32 cores, so the share of each cause is unknown.

## A resumed gateway refused taps for which its peers had capacity

With simulated CPU costs and a quarter of the capacity, one gateway paused for 3 s. In the second after it, 3 to 6% of all taps failed.
While the gateway drained its backlog it refused new taps as `overloaded`, and a terminal never repeated that refusal. `chaos` and `fallback` pause gateways.

**Fix.** In both SDKs, that refusal triggers the tap's one hedge at once, unless the terminal has had a failed tap in the last 4 s or follows advice. No tap fails in that simulation now.
Terminals also [stopped hedging](hedging-stayed-off.md) after such a pause.

**Cost.** When an overload of all gateways begins, each terminal repeats its taps until one fails. `FlowControlTest` passes unchanged. This was not measured on real processes at capacity.

**Tests.** `LightLoadTest`, `PaymentDispatcherTest`, `TerminalHostTest` and `terminal.test.ts`. Those that forbade any repetition now forbid it after a failed tap.

## Earlier experiments

| Experiment | Result |
|---|---|
| `fallback` at 100/s on four cores | 0.76. The run used 39 ms of CPU time per tap, which is all four cores. Of 2,850 failures, 2,534 were acceptances after 300 ms |
| Simulated SDK terminals at 150/s without CPU costs, while one gateway is paused, killed, cut off, without power, wiped or a day ahead, or the ledger stalls for 20 s | No tap failed |

The load generator's HTTP terminals are one likely cause, inferred from the code. They repeat a payment only after half the tap timeout, which is 1 s in these workloads, and stay with a gateway that answers with errors.
They are a tenth of the terminals, and a third of them prefer each gateway, so one gateway's faults cannot explain `chaos`.

[Why single stalls failed taps](../decisions/single-stalls.md) has the causes that were measured later.
