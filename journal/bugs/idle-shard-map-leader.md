# An idle leader hid a stalled disk and a rolled-back voter

**Found by** independent testers (models). With `fsync` blocked on the leader of the shard map, the operator never failed over. A voter that was restored to its time as a spare
stayed without a log, and the next crash of the leader left the operator without one.

**Cause.** An idle Ratis leader sends only heartbeats. They continue while its own disk stalls, and they resend nothing to a follower that has lost acknowledged entries.

**Fix.** The leader proposes an empty entry every second. If one is still pending after 2 s, it transfers the leadership.

**Cost.** One small fsync a second on each voter, and a snapshot of the map about every four minutes.

**Tests.** `ShardMapConsensusTest.leaderWhoseDiskStallsIsReplaced` and `voterThatIsRolledBackToItsTimeAsASpareCatchesUpWithoutAnUpdate`.
