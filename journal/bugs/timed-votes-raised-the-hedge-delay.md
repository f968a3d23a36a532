# One operator raised the hedge delay to the taps' deadline

**Found by** an independent tester (a model). Its operator held one vote until the gateway hedged, and sent it just before the substitute's. Within 20 such votes the delay was 300 ms, and 3 to 5% of the taps
failed on loopback.

**Cause.** The delay grew after every needless hedge, and the late member decides whether a hedge is needless. Its upper limit followed the round's latency, which that member decides too.

**Fix.** `HedgeDelay` remembers the members that raised it last, as many as can be faulty but fewer than half of a quorum. They raise it only up to the latency of a substitute, which covers an honest member that is
far away, or once in 60 rounds, which is slower than the decay. The upper limit follows the latency of the first answers and of the substitute.

**Rejected.**

- Removing the member by its share of late rounds: it can stay below any threshold, since 2% suffice to raise the delay. With a short delay, its held vote costs a tap 10 ms and a round trip.
- No growth at all from recent members: in the overload of `HedgeDelayTest`, 3.3% of the rounds would hedge (calculated).

**Cost.** In that overload at 5-of-7, 2.9% of the rounds hedge instead of 2.5% (a model of the rule, 200,000 rounds). Each needless hedge of an honest member lets every colluder raise the delay once more.

**Test.** `HedgeDelayTest`.
