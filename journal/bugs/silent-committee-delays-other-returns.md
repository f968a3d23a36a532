# A committee without a quorum delayed the returns of a healthy one

**Found by** an independent tester (a model), on separate processes. Two disjoint committees shared a ledger partition, and one was paused, killed or slow while 300 of its taps failed each second.
With batches of 5 s, 13 or 14 of the healthy committee's 20 failed taps returned late, some after more than a minute. With a partition for each committee, none did.

## Causes and fixes

The committees shared everything that a failed round changes.

| Shared | Now |
|---|---|
| The gateway's queue, its rate and its window | One of each for a committee. The smallest queue takes a partition's free slots first |
| The 64 MiB of deferred spends | Still shared, but each committee may use 1 MiB beyond it |
| The flag that the gateway reaches a quorum, without which it takes no leases | It takes leases while any committee has one. Of a page's spends for a committee without one, it attempts 16 and reports the others as failed, which parks them at the ledger |
| The ledger's due spends | Committees take turns, and a query without leases gets one spend of each |
| Congestion, which a committee causes whose payments time out | A committee that accepts no payments causes none |
| The ledger's list, and the limit on probes of a full one | The limit is for each committee. A spend that the list refuses returns from the gateway's memory, if its committee has a quorum and no backlog |

**Rejected.** A query that names committees, or a list for each committee, needs a new method or a new ledger rule. The released query and rule suffice.

**Cost.** No format changes. The age and the size of the backlog are still shared, so a dead committee's spends make a healthy one's returns overdue, and they then go before its payments in an overload.
A committee that is slow but has a quorum lowers the rate at which a gateway reads a partition's list, for all committees.

## Tests

`SilentCommitteeTest` had 24 of 30 returns late, and now has none. It also covers a full list, and healthy spends that only the list holds; both fail without the fix.
`ReturnScheduleTest` and `ReturnBudgetTest` check the turns and the separate rates. The tester's case was not repeated on separate processes.
