# A terminal without taps stayed at its dead nearest gateways

**Found by** an independent tester (a model).

**How it showed.** An exit gate's refunds failed for as long as its near group was down, although a distant group ran. So did lookups and pending reversals, until the next tap.

**Cause.** Only payments told the router about failures, so it never went beyond its three kept gateways.

**Fix.** In both SDKs, a retry loop that has failed at all three probes them. Marking them as failed would be wrong, because a ledger outage fails these calls too, and
every terminal would then connect to every gateway. A Java refund or status query makes a fourth attempt if the probes fail at once.

The first version also probed during an overload, and `FlowControlTest` recovered to 98.5% instead of 99%. Reversals now probe only if no kept gateway has answered a payment since their first failure.

**Cost.** Three probes for three failed attempts. A Java refund that fails everywhere returns 250 ms later.

**Tests.** `TerminalHostTest.callWithoutAPaymentLeavesADeadNearGroup`, `gateway-router.test.ts`.
