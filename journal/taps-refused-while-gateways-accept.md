# A terminal refused a tap while its gateways accepted others

`RollingUpgradeTest` saw `hasCapacity` return false for under 60 ms on saturated cores, between accepted taps. The cause is inferred from the code:
a gateway is marked down when a hedge overtakes it, and only a probe cleared that mark, so three slow gateways could mark each other in turn.

Outside an overload, both SDKs now admit taps from an acceptance until a payment fails. The first fix admitted them for one second, and the test failed twice more
on a starved machine, where a second can pass without an acceptance. That cause is inferred too. The cost is one failed tap at a terminal whose gateways all stop while it is idle.
Letting an acceptance clear the mark failed:
a success ratio in `FlowControlTest` fell to 0.9889, against its limit of 0.99.
`PaymentDispatcherTest` shows the bug.
