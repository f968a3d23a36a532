# The shard map's log with a large map, a slow disk or a damaged file

**Found by** independent testers (models), the first two by reading the code.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A map over 1 MB could not be stored | Ratis limits an entry to its appender's buffer, and the map's own limits allow 5.5 MB. The leader also encoded the map once for each node | The buffer has 6 MiB, below the RPC limit of 8, and the map is encoded once | `RaftEntrySizeTest`, `StoredShardMapTest.storesAndReopensTheLargestMap` |
| If every commit took over a second, each leader gave up its leadership | The probe for a stalled disk had a fixed timeout | The timeout doubles after each stalled probe, up to 8 s, and a fast probe resets it | `LogStallDetectorTest` |
| With a damaged `shard-map/`, `start` exited with 70, and systemd restarted it for ever | Ratis opens in the background, where every failure was a halt | A halt for `UnusableDataException` exits with 2. Errors of the operating system keep 70 | `RaftRegisterTest.reportsADamagedLogAsUnusable` |

**Cost.** 5 MiB more direct memory for each guarantor. Nodes of 0.3.0 cannot store a map over 1 MB.
