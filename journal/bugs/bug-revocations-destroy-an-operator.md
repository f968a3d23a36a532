# Two revocations destroyed an operator

**Found by** an independent tester (a model). An operator with five nodes revoked two voters of its shard map, one after the other. Both commands
exited with 0, the map never had a leader again, and a revocation cannot be undone.

**Cause.** The guard counted running nodes. The spare ran, but becomes a voter only after the first revoked node has been silent for 30 s.

**Fix.** `RevocationGuard` asks the controller for the voters and the shards' members. It requires a majority of each among the other unrevoked
nodes, and without `--force` also among the running ones. The old refusal advised `--force` even where that destroyed the operator, so that option now covers only
outages that end when stopped nodes return. The leader may be the stolen node, and must not be able to block its own revocation: `--accept-total-loss` skips the guard.
Commands that change one cluster directory exclude each other, so two revocations cannot pass the guard together.

A second tester destroyed an operator with `--force` while the map had no leader: one node was stopped, and another ran on a new disk, which the guard counted as a voter.
Without a leader, every running node must now hold the map's log. A spare has none and looks like a new disk, so an operator with a running spare needs a leader or `--accept-total-loss`.
A third did the same to one shard while the map had a leader. `--force` therefore no longer revokes a member of a shard that does not serve.

**Cost.** `revoke` waits up to 15 s for a leader or a running failover. Commands in two copies of the directory share no lock.
Each announces only the revocations that it has checked, and exits with 3 if the other has replaced its announcement. That race has no deterministic test.

**Tests.** `RevocationGuardTest`, and `RepeatedCommandTest` on processes.
