# One slow machine slowed its whole operator, and was never replaced

**Found by** the [runs at full size](../measurements/where-the-time-goes.md#run-7-the-peak-and-a-lost-site). An independent tester, a model, then showed it on one operator.

**How it showed.** While a site was lost, exactly 36 operators counted, and four of them had one starved machine each. Nine taps of ten failed. With one backup stopped for 90% of the time,
60 to 64% of the taps met their deadline after a minute, and that node was still a member.

**Cause.** A commit waits for all members, and the controller replaced only a member that was silent or had stalled a write for seconds.

**Fix.** The controller compares the nodes' delays, and moves the shards of a slow one with the existing reconfiguration. [The decision](../decisions/slow-members.md) has the rules, the numbers and what was rejected.
The tester's case now has a success of 0.99 in the first minute, and 1.00 afterward.

**Cost.** Three new methods between the nodes of an operator, and four more calls in each poll while it votes. A node without commits then makes four fsyncs a second. Each move pauses a shard for tens of milliseconds. A new primary needs each lock's proof again.
Three nodes carry all shards until the fourth has been healthy for 30 s. No stored format changed.

**Tests.** `SlowMemberTest`. The `guarantor` scenario has starved nodes among its faults.
