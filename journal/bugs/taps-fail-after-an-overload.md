# Taps kept failing after an overload

**Found by** an independent tester (a model), with all servers on one core, and by several runs of the whole fleet. A lane that had tipped over accepted 70 to 530 taps a second for minutes.

**Causes.** The [advice could be absent](advice-was-not-a-number.md). The handshakes of reconnecting terminals filled the I/O thread. HTTP requests shared the queue of the running payments' steps. Reversals had no limit but memory,
and other lanes forwarded theirs. Renewals of the advice outnumbered the payments.

**Fix, rejected options, figures and costs.** See [yielding to payments](../decisions/yielding-to-payments.md).

**Still open.** Terminals that all ignore the advice leave a saturated gateway almost no goodput. An overload's first two seconds cost a tenth of the goodput of ten.

**Test.** `AdmissionControlTest`, `InboundConnectionsTest`, `LoadAdvisorTest`, `TerminalHostTest`, `TapThrottleTest` and `FlowControlTest`, which also has the two expected failures.
