# The oldest deferred tap was collected late

**Found by** an independent tester (a model).

**How it showed.** After an outage, up to 312 of 400 taps overtook the oldest, whose consent ends first. Both SDKs.

**Cause.** Each failed round moved its taps to the end of the queue.

**Fix.** A failed call moves nothing. Taps that a gateway leaves pending are skipped in order, and the oldest of them is the probe of later rounds. When it is answered, the pass starts again.

**Rejected.** Rotating only answered taps: an outage of the operators would still lose the order. A strict order: a silent committee's taps would block all others.

**Cost.** Up to one round overtakes the skipped taps. While the oldest tap fails for a reason of its own, the other skipped ones wait for the end of the pass.

**Tests.** `OfflineTerminalTest`, `deferred-terminal.test.ts`.
