# A guarantor forgot votes

**Found by** an independent tester (a model). An owner paid one merchant and left 300 spends of the lock unsettled. After a restart of all
guarantors the same coins paid a second merchant, and seven honest operators were convicted. A shard move did the same.

**Cause.** An empty value means either one interval or a state in `decodedStates`. `LockSegment.applyChange` took every empty value for the second.
When a page with over 256 records was merged into an interval, the result was stored nowhere, but its totals were. The lock then read as
`[nextOffset - coveredAmount, nextOffset)`. A copy was verified by those same totals, so it passed.

## Fix

1. `applyChange` asks `decodedStates` itself.
2. Disks that are already damaged: pages have a new log tag (7) and a new method (`read_page_v2`). A page with the old tag or from the old method goes
   through `PageRepair`, which extends each lock's highest interval down to coin 0. The result depends only on the page, so replaying it again changes nothing, and later gaps stay.
3. After each page of a copy, `RecordTable.containsPage` decodes what was stored and checks every interval, record, mark and closed lock against the page. A mismatch
   ends the process, because the table also holds the shards that the node serves. The totals still detect a lock that the source omitted.

## Rejected

- The first part alone: a checkpoint of 0.3.0 makes the damage permanent.
- Covering only the gaps below the interval: a damaged node can have recorded a second spend there, whose retry would get a vote.
- Leaving the data of 0.2.0 as it is. That release lacks the bug, but during its upgrade to 0.3.0 a node of 0.2.0 copies pages from upgraded peers, and
  nothing on its disk shows that. Without proof that a vote was not lost, the node refuses.

## Cost

- Unspent coins below a lock's highest interval at the time of the upgrade wait for the fallback time. This applies to networks of 0.2.0 too.
- A directory that 0.4.0 has written does not open in 0.3.0. A copy from an earlier release takes two round trips for each page.
- A copy looks up each lock twice.

## Tests

`RecordTableDifferentialTest` compares three tables with a map of coins; 24 of its 120 seeds failed before the fix. `PageRepairTest` and `CopyRepairTest` cover the
repair in replay and in a copy, and a copy with the right totals and the wrong content.
