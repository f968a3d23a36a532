# One owner displaced other owners' unsettled records

**Found by** an independent tester (a model). A cheater had three operators vote for 4,000,000 single coins. An honest wallet's failed taps were then coalesced after a minute, and their money waited for the fallback time.

**Cause.** Locks used the node's budget in the order of their owners' hashes, and the cheater chose a low hash.

**Fix.** `UnsettledRecordBudget` gives the budget to the largest unspent amounts first, by powers of two, from the counts of the previous sweep. An equal share for each lock or owner was rejected, because both are free to create.

The first version ranked whole amounts. A second tester (a model) had the other operators certify 999 coins of each record of 1,000 back to the cheater. The rank now omits what the ledger shows as spent, and a
node remembers each lock's mean through a ledger outage.

**Still open.** Memory is bounded, so some cheater can always fill it. It must now keep about 4,000,000 times the honest amount locked, or get its coins back just before a ledger outage, or see the node restart during one. Above `max_table_bytes` a node keeps no old record of anyone, and a cheater with very many locks can get it there.

**Cost.** In a long ledger outage, the smallest taps lose their records first. A burst can exceed the budget for one sweep.

**Test.** `OwnerIsolationTest.spendsOfSingleCoinsDoNotDisplaceTheRecordsOfLargerOnes` and `recycledCoinsDoNotDisplaceTheRecordsOfAnotherOwner`.
