# A terminal refused a tap while its gateways accepted others

`RollingUpgradeTest` saw `hasCapacity` return false for under 60 ms on saturated cores, between accepted taps. The cause is inferred from the code:
a gateway is marked down when a hedge overtakes it, and only a probe cleared that mark, so three slow gateways could mark each other in turn.

Outside an overload, both SDKs now admit taps for a second after an acceptance. Letting an acceptance clear the mark failed:
a success ratio in `FlowControlTest` fell to 0.9889, against its limit of 0.99.
`PaymentDispatcherTest` shows the bug.
