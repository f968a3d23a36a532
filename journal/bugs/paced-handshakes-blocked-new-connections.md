# Paced handshakes blocked new connections

**Found by** an independent tester (a model), before any release had the pacing. Beside one merchant that pipelined 90 payments a second, 2 to 3% of another's payments on new connections met their deadline. A gateway that had just started was as slow for 20 s.

**Cause.** A pipelined request's wait for its own connection counted as a wait for the event loop, so the gateway seemed saturated. It then allowed 32 handshakes a second, whatever they cost.

**Fix.** The wait counts from the end of the connection's previous exchange. A saturated gateway gives handshakes a quarter of one thread, and makes at least 100 a second. Both of the tester's scripts then held.

**Cost.** On a gateway with less than one core, 100 handshakes a second can take much of its time. That was not measured.

**Test.** `HttpConnectionTest` covers the wait. The rate has no test, because it depends on real time.
