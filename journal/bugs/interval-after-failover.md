# A failover or a settled spend cost an operator its statement about a failed tap

**Found by** `simulator/run network` with the seeds 7340645 and 7341812 on 0.3.0: a failed tap's coins stayed locked at 5-of-7. A stricter monitor then failed 5 of 700 seeds with 2k-n below 3.

**Cause.** A union turned any two overlapping records into one interval, which no statement lists. If n-k other operators gave none either, the coins waited for the fallback time.

- A primary logged a spend and failed before it voted, and its successor recorded `RELEASED` for the same coins. Two `RELEASED` records with different bounds merged the same way.
- The spend feed added a settled spend that overlapped a part of a record, and the record's other coins joined the interval.

**Fix.** The union works coin by coin, and a record can be *blocked*: it names its spend in statements and gets no vote. A spend and `RELEASED` give a blocked record of the spend.
That is true whichever of the two was signed: it denies only other spends, and no vote can contradict the earlier statement. Only coins with two spends, or with an interval, become an interval.

The cause of a reversed spend's refusal is now replicated as `RELEASED`, which erases no spend ID on a backup. A `conflict` never names the refused spend itself, because gateways take a name as proof that the spend had no vote.

| Rejected | Why |
|---|---|
| Keep `RELEASED` | A restored disk can hold a release that was never signed, while the spend has had a vote. The statement would convict an honest operator |
| Keep the spend, with or without a reversal mark | Its completion gets a vote that an earlier statement denies |
| Cut the record in two, so that its bounds match no input | It needs no new format, but a record of one coin cannot be cut |

**Still open.** If an interrupted write leaves spend A on one node and the successor records spend B, their common coins become an interval (`DivergentReleaseTest.unionOfTwoSpendsDeniesNeither`). It takes an owner that signs coins twice, as with two devices.
With today's records the operator cannot always tell which to name: two restarted members that hold A and B look the same whether the first disk was rolled back and B had a vote, or the second and A.
An epoch in every record would decide it, at the cost of new log, replication and page formats; it was not built. Letting the primary's write replace a backup's record was rejected, because a late write of a deposed primary would then erase a vote.

This is why `simulator/run network 5200255` fails on 0.5.0. A trace of that run shows a backup that receives the waiting spend, for the coins from 3931 on, while it holds two other spends of those coins that its primary lacks.
Later changes moved the seed's trace, and it now passes without a fix. The expected failure around the whole seed would also have accepted a double spend. So the seed is an ordinary test, and
`StatementServiceTest.listsTheVotedSpendAfterAFailoverHasJoinedItWithAnUnacknowledgedOne` scripts the case. It accepts only a statement without an entry for the common coins.
Keeping both spend IDs would not suffice alone: a statement lists one spend for a coin, so it needs a new statement format and a ledger rule. No fix was attempted.

**Cost.** A lock with a blocked record has a new encoding, only in the page format of 0.4.0. An older node copies such a record as an interval. Replication is unchanged.

**Tests.** `RecordUnionTest` compares random unions with their definition for each coin. `RecordTableDifferentialTest` adds unsigned records to any node. `LockStateTest`, `DivergentReleaseTest`, `ReleasedRecordsTest` and
`StatementServiceTest` have the single cases. The simulation's monitors accept no interval as a reason for locked coins.
