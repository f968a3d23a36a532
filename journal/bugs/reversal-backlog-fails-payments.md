# A backlog of reversals failed payments

**Found by** `FlowControlTest.recoversAfterAllGatewaysPause`, which failed after an unrelated change. Before that change it failed for 5 of 8 seeds.

**Cause.** The reversal batches grew by a quarter every 100 ms until the gateway was congested, and by then payments had timed out. Their latency
had risen from 50 to 120 ms half a second earlier.

**Fix.** Batches shrink once queues add 15% of the deadline to the latency of accepted payments.

| Growth, reduction | Simulated seeds with 99% from second 6 to 11 |
|---|---|
| A quarter, none | 1 of 8 |
| A quarter, an eighth | 7 of 16 |
| **An eighth, a quarter** | 16 of 16 |

**Cost.** After a congestion the batches take twice as long to reach their full size. The backlog still drained sooner in all 8 compared seeds.
