# A gateway's pause delayed reversals without an overload

**Found by** a model's search for the cause of a `reversal_not_final` in `VariantFaultsAuditTest`. It is a regression of the fix for [slow recovery](slow-recovery-from-a-backlog.md).

**How it showed.** In the simulator, a gateway at 20 taps/s paused for 700 ms. Three reversals in sequence then took 1.6 s instead of 0.2 s.

**Cause.** The recovery state depended on the mean wait of requests, which one backlog keeps high for dozens of payments. A batch in that state also fixed the next one's start 800 ms ahead.

**Fix.** The state also requires that a payment has failed in the last 100 ms, and the submitter checks it again every 100 ms.

**Cost.** None found: `FlowControlTest` passes unchanged.

**Test.** `LightLoadTest`.
