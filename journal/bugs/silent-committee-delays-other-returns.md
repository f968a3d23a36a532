# A committee without a quorum delays the returns of a healthy one (open)

**Found by** an independent tester (a model), on separate processes. Two disjoint committees shared a ledger partition, and one was paused, killed or slow while 300 of its taps failed each second.
With batches of 5 s, 13 or 14 of the healthy committee's 20 failed taps returned late, some after more than a minute. With a partition for each committee, none did.

**Cause,** read in the code and not confirmed by a patch. All committees share one queue and one rate. `SpendCompleter` has one `reachesQuorum`, so a failed round of any committee makes the next query take no lease,
and `ReturnSchedule` then hands out one spend. Timeouts lower the one spare rate of `ReturnBudget`, and `DeferredReturns` mixes the committees.

**Not fixed.** A fix would keep the flag, the rate and the queues for each committee. It would also put a new spend into its committee's lane without an attempt while that lane has an obstacle.

**Test.** `SilentCommitteeTest` is marked as expected to fail: 24 of 30 returns are late in simulation. With the same traffic and both committees answering, none is.
