# The console showed health while payments failed, and mixed two networks

**Found by** an independent tester (a model), in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| Healthy, while 13% of taps took over 300 ms | Most one-second samples had to be slow | The share of slow taps in 10 s decides, and the tile shows the worst second |
| Degraded, with two nodes of each of two operators down | An operator without a leader was unknown | With two silent nodes it counts as not signing |
| An incident kept its first figure, and grew while the console was stopped | It was never updated, and ended at the next observation | It keeps the worst figure, and ends at the last observation |
| A lost quorum was also reported as overload | The gateways' advice was judged alone | It is omitted while a quorum is lost |
| Shard moves vanished with the map's leader | A controller knows only its own | The console keeps those that it has seen |
| `cluster down --delete` left a directory, and an old console showed a new network | Saving an incident created the directory | The console checks the network's ID before it polls and before it saves |
| A `pay_` ID, a 19-digit terminal and a cut token gave obscure errors | Not handled | The first is found, and the others name the cause |

**Cost.** `incidents.json` has version 2; version 1 opens.

**Tests.** `DiagnosisTest`, `GatewayActivityTest`, `IncidentLogTest`, `ClusterMonitorTest`. The last row has none.
