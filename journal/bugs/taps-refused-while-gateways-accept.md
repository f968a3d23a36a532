# A terminal refused a tap while its gateways accepted others

`RollingUpgradeTest` saw `hasCapacity` return false for under 60 ms on saturated cores, between accepted taps. The cause is inferred from the code:
a gateway is marked down when a hedge overtakes it, and only a probe cleared that mark, so three slow gateways could mark each other in turn.

Outside an overload, both SDKs now admit taps from an acceptance until a payment fails. The first fix admitted them for one second, and the test failed twice more
on a starved machine, where a second can pass without an acceptance. That cause is inferred too. The cost is one failed tap at a terminal whose gateways all stop while it is idle.
Letting an acceptance clear the mark failed:
a success ratio in `FlowControlTest` fell to 0.9889, against its limit of 0.99.
`PaymentDispatcherTest` shows the bug.

## The cause

`RollingUpgradeTest` failed again with 2 of 1,666 taps refused. A run that printed every failed attempt and the throttle's state showed this sequence about ten times:

1. The shopper aborts a tap. On a slow host its reversal overtakes the payment, which the gateway then answers with `PENDING`.
2. The gateway counts that answer as a failure, and advises 98 or 99% for one period.
3. The terminal counted it as an overload too, although the tap was over. For 4 s it followed the advice, and ignored its last acceptance.

A `PENDING` from a slow outbox did the same to the terminal, although the next gateway accepted the tap. That run refused no tap, as expected of a 2% chance for a few dozen taps.

**Fix.** In both SDKs only the outcome of a tap starts the throttling, not that of an attempt. So after its first acceptance, a terminal refuses no tap until a payment fails, whatever the gateways of any release advise.

**Cost.** A terminal whose taps succeed through hedges adds their load until one fails. `FlowControlTest` passes unchanged.

**Tests.** `PaymentDispatcherTest` and `terminal.test.ts`. The failure message of `RollingUpgradeTest` now has the refusals by code, the time of each code's last one, and the restarts.
