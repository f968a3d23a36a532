# One owner displaced other owners' unsettled records

**Found by** an independent tester (a model). A cheater had three operators vote for 4,000,000 single coins. An honest wallet's failed taps were then coalesced after a minute, and their money waited for the fallback time.

**Cause.** Locks used the node's budget in the order of their owners' hashes, and the cheater chose a low hash.

**Fix.** `UnsettledRecordBudget` gives the budget to the largest amounts first, by powers of two, from the counts of the previous sweep. An equal share for each lock or owner was rejected, because both are free to create.

**Still open.** A second tester (a model) showed that this only raises the effort: the other operators certify 999 coins of each record of 1,000 back to the cheater. Ranking by the unspent part should close that. Above `max_table_bytes` a node keeps no old record of anyone, and a cheater with very many locks can get it there.

**Cost.** In a long ledger outage, the smallest taps lose their records first. A burst can exceed the budget for one sweep.

**Test.** `OwnerIsolationTest.spendsOfSingleCoinsDoNotDisplaceTheRecordsOfLargerOnes`.
