# A guarantor caught up too slowly after an outage of the ledger

**Found by** a model that reran a tester's case of [an exhausted heap](ledger-outage-exhausted-guarantor-heap.md). A guarantor of a narrow committee restarted while the ledger settled a backlog of 6.8 million inputs. It still refused votes 120 s later.

**Cause.** The guarantor was not busy. It had one request for the feed and one for an export outstanding, and none while it wrote a page. The ledger settled about 60,000 inputs a second, and took 150 to 370 ms for a page of the feed and about a second for one of an export.
So the guarantor fell out of the feed, and read the missed batches at a third of the rate at which the ledger added to them.

**Fix.** The follower reads the exports of four batches at a time, and requests the next page of the feed before it writes the current one. Its progress stays below the lowest unfinished batch. An overdue backlog is written in parts of 2,048 records instead of 1,024.

One run each, with all nodes on four cores of a busy machine. The replay before it took 25 to 35 s.

| Variant | From the end of the replay until the node votes |
|---|---|
| Before | About 100 s, and in an earlier run more |
| One page ahead in the feed and in the exports, and parts of 4,096 | Over 120 s. Five of 15 missed batches remained when the backlog had settled |
| Four exports at a time, and one page ahead in the feed | 85 s, before the ledger had settled its backlog |

The wrong guess was that the fsync of each part was the limit. Writing a page took a third of the wait for it.

**Cost.** A shard that catches up takes four of a partition's 32 log reads. While the ledger settles faster than it serves its feed, a shard of a narrow committee still refuses votes.

**Tests.** `SettledCoinsTest.readsOtherExportsWhileOneFailsAndStillReadsThatOneAfterARestart` and `SpendFollowerTest.readsOnePageAheadAndClaimsNoProgressForIt`. Each also fails with a mutant that claims the progress early.
