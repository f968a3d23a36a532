# Workloads with faults accept under 99.9% of the taps in time

**Found by** an independent tester (a model). On 32 cores, `chaos` with seed 27638274 reached 0.945, `fallback` with seed 23910378 0.9966, and `respend` with seed 7629944 0.9975. No promise about money was violated.

**Not fixed.** The cause on 32 cores is unknown. These experiments narrow it down.

| Experiment | Result |
|---|---|
| `fallback` at 100/s on four cores | 0.76. The run used 39 ms of CPU time per tap, which is all four cores. Of 2,850 failures, 2,534 were acceptances after 300 ms |
| Simulated SDK terminals at 150/s without CPU costs, while one gateway is paused, killed, cut off, without power, wiped or a day ahead, or the ledger stalls for 20 s | No tap failed |

The load generator's HTTP terminals are one likely cause, inferred from the code. They repeat a payment only after half the tap timeout, which is 1 s in these workloads, and stay with a gateway that answers with errors.
They are a tenth of the terminals, and a third of them prefer each gateway, so one gateway's faults cannot explain `chaos`.
