# A starved gateway stalled a lane that had lost a site

| | |
|---|---|
| Found by | Full-size runs, and a model that ran `ThreeSiteFaultTest` on many seeds |
| Symptom | Taps of a whole lane, and those whose payment IDs it decides, failed at the onset and again every few seconds |
| Cause | Weights followed the taps' latency, which rose at the starved gateway and at its only outbox peer alike. Terminals and forwarding gateways also applied a weight with separate random numbers |
| Fix | A gateway lowers its weight when its own timers run late and those of its only remaining peer do not. The number that a weight is compared with comes from the payment ID |
| Rejected | A fixed limit on the weight from a small delay. [The decision](../decisions/starved-gateways.md) has the figures |
| Cost | Method 749, up to ten calls a second to that peer while the loop is delayed. Peers of 0.5.0 are not compared |
| Tests | `StarvedGatewayTest`, `SlowLaneForwardingTest`, `ThreeSiteFaultTest` |
