# A gateway's restart fails taps at its healthy peers

**Partly fixed.** A model found it with the benchmark `stalls`, which had a success of 0.42 in 0.5.0.

| | |
|---|---|
| Symptom | Nearly all taps failed for 2 to 3 s at the kill, and many for up to 22 s at the rejoin. A rolling restart under load failed most taps |
| Cause | The first fault made every process discard compiled code, and the restarted gateway compiled a whole private network beside the survivors. The advice then prolonged each stall |
| Fix | The warm-ups run faults. A gateway in a busy lane warms up with real taps and a slow start |
| Cost | A gateway's private warm-up has about 7 s more traffic, and a benchmark with faults starts 20 s later. No format changes |
| Tests | `GatewayProcessTest.warmsUpWithThePaymentsOfABusyLane`, which fails without the fix, and `WeightControllerTest`. `WarmUpTest` runs the faults. No test covers the generator's warm-up or asserts the speed |

[The decision](../decisions/gateway-restarts.md#faults-in-the-warm-up-and-a-slow-start) has the rejected options and what remains.
