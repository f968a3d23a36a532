# The peak in 0.6.0

This continues [Where the time goes at full size](where-the-time-goes.md), with the same method.

## Two lanes before the speed work

The questions: do the limits and shares that 0.6.0 added refuse or slow honest traffic at 36-of-60 with a lane's full load? And where do a gateway and a ledger partition spend their time while a site is lost?
One machine cannot run 60 operators at that rate, and the round trips and the packets decide the result. The smallest fleet that gives a partition its full load has two lanes, with each operator's four nodes on one machine: 82 machines and 270 cores.
