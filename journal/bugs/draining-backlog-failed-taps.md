# A gateway failed taps while it submitted its backlog

**Found by** `FlowControlTest`, where it was an expected failure. Gateways at 70% of their capacity accepted 41% of the taps in the 3 s after a ledger outage of 9 s.

**Cause.** A refused connection does not shrink the window of submissions. So the first receipt let a gateway send its whole backlog, 256 small bundles at a time, and payments queued behind that work.

**Fix.** Waiting entries are always merged. A submission that leaves entries behind is followed by a pause of six times as long as the event loop then stays busy, so an idle gateway hardly pauses. New entries end
a pause once they have two thirds of that submission's size, so the backlog also shrinks on a gateway that is never idle.

**Result.** All taps of those 3 s succeed, and the outboxes are empty a second later, as before. Both figures are from the simulation, with one seed. Merging and pacing were not measured apart.
The factor was four at first. With a later admission rule that gave a success of 0.985, and six passed with each of four seeds.

| Option | Why not |
|---|---|
| A fixed rate | One that drains a lane's outage in a minute is many times the capacity of a small gateway |
| Only a multiple of the rate of new entries | The backlog would stay when the payments stop |

**Tests.** `FlowControlTest.drainingLedgerBacklogFailsNoTap` and `BacklogPacerTest`.
