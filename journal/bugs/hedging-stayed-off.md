# A terminal stopped hedging, and lost its next tap at a silent gateway

**Found by** a model's review of the fix for [slow recovery](slow-recovery-from-a-backlog.md), and shown in the simulator.

**Cause.** A terminal hedges after twice its last latency. Two samples put that beyond the tap's deadline, and neither expired:

- the sample that stands for a refusal in an overload, however long ago that overload ended;
- the late answer of a gateway that a hedge had overtaken, such as one that resumes from a pause.

If the next tap went to a silent gateway, it timed out although the other gateways were idle.

**Fix.** In both SDKs, a sample from an overload lapses with the terminal's throttling, 4 s after its last sign. An answer for a payment that is already accepted is no sample.

**Rejected.** An expiry for every sample. A rarely used terminal that is far from its gateways would hedge each tap.

**Cost.** Such a terminal hedges one tap after each overload.

**Tests.** `PaymentDispatcherTest` and `terminal.test.ts`.
