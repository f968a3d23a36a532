# Vote rounds asked a lost site, and waited for replaced primaries

| | |
|---|---|
| Found by | A model that read the vote round for the case of exactly k usable operators |
| Symptom | Each late round sent its batch to operators that had long been silent. Taps in flight during a shard's failover timed out, although the new primary was ready in time |
| Cause | The ranking only ordered members, so a hedge always took the next ones. An open request never looked at a newer routing table |
| Fix | Silent operators are polled without payments, and open requests follow a new table. [The decision](../decisions/starved-gateways.md#vote-rounds-with-exactly-k-operators) has the rules |
| Rejected | Skipping every silent operator. In a small committee, a rolling restart would fail taps until the next poll |
| Cost | If more than two killed operators return while as many others fail, taps fail for up to 500 ms. Paused ones are found at once |
| Test | `ExactQuorumTest` |
