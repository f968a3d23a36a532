# A gateway never advised its terminals

**Found by** a model, in a run of three times the capacity on real processes. The gateways refused every tap for 30 s, and `signonce_gateway_admit_percent` stayed at 100. A log of the advisor's periods showed a demand of NaN.

**Cause.** A committee's advisor was created with its own reading of the clock, and dated its first period exactly one validity earlier. The request that created it had read the clock before. If the clock had ticked in between,
that empty period counted as current, and the demand became 0 / 0. A moving average never loses a NaN, the share rounded to 0, and 0 meant "no advice". With cold classes the clock nearly always ticked. The simulator's clock never does within a task,
so no simulated test could show it. How many gateways of earlier benchmarks were affected is unknown; it may explain why single runs collapsed and their repetitions did not.

**Fix.** The first period starts with the first arrival, so no period is empty.

**A second way to the same result.** Without advice, a request that had waited for a whole deadline counted as the backlog of a pause. A gateway that stayed that far behind therefore saw no demand. Now only requests that arrived before
the end of a pause are ignored.

**Cost.** None.

**Test.** `AdmissionControlTest`.
