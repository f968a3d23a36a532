# At its connection limit, a server closed the wrong connections

**Found by** `GatewayProcessTest`, which failed now and then on a busy machine, and diagnosed by an independent tester (a model): 24 of 40 terminals that
connected directly after a burst of idle sockets were reset.

**Cause.** An evicted connection keeps its descriptor until its I/O thread closes it. With 32 of them pending, the accept thread closed every new connection.
Also, eviction went by idle time alone, so one address could displace every idle terminal.

**Fix.** The accept thread stops accepting until there is room, and the kernel queues the connections. Both limits, of descriptors and of anonymous callers,
evict through `EvictionOrder`: the address with the most connections loses its idlest.

**Cost.** At the limit, many terminals behind one address are evicted before a client that has fewer connections from each of many addresses.

**Tests.** `InboundConnectionsTest` blocks the I/O thread during a burst; `RequestBudgetTest` covers the second limit.
