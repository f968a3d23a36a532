# A busy gateway throttled reversals although every payment succeeded

**Found by** [the audit](../measurements/audit-of-0.3.0.md) (a model): after an overload on shared cores, failed taps took up to 14 batches to return.

**Cause.** A mean wait of 15 ms before the event loop counted as congestion for as long as it lasted, which allows one reversal for 32 payments. Starved cores
have that wait at any load. `AdmissionControlTest` shows the throttling; that it caused the audit's delays is inferred.

**Fix.** Such a wait counts only in its first 2 s, and for 2 s after a payment has failed for overload.

**Cost.** On starved cores, a backlog of reversals can raise the latency of payments until one fails. It was not measured.

**Test.** `AdmissionControlTest`.
