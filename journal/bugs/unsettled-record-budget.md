# One owner displaced other owners' unsettled records

**Found by** an independent tester (a model). A cheater had three operators vote for 4,000,000 single coins. An honest wallet's failed taps were then coalesced after a minute, and their money waited for the fallback time.

**Cause.** Locks used the node's budget in the order of their owners' hashes, and the cheater chose a low hash.

**Fix.** `UnsettledRecordBudget` gives the budget to the largest unspent amounts first, by powers of two, from the counts of the previous sweep. An equal share for each lock or owner was rejected, because both are free to create.

The first version ranked whole amounts. A second tester (a model) had the other operators certify 999 coins of each record of 1,000 back to the cheater. The rank now omits what the ledger shows as spent, and a
node remembers each lock's mean through a ledger outage.

Above `max_table_bytes` a node kept no old record of anyone, and a cheater could get it there with very many locks of single coins. A full table now has a budget too, of one record for each 4 KiB, with the same ranks.

**Still open.** A cheater displaces a record if it keeps the budget times the honest amount locked, or gets its coins back just before a ledger outage, or sees the node restart during one.
No choice of records can prevent that. Let each of budget + 1 keys send one equal unsettled spend. The node must forget one of them, and it receives the same messages whether that key is the only honest one or belongs to the cheater.
Refusing votes at the bound instead would let the cheater stop all payments. Records on disk would raise the bound, and were not built.

**Cost.** In a long ledger outage, the smallest taps lose their records first. A burst can exceed the budget for one sweep.

**Tests.** `UnsettledRecordBudgetTest`, `OwnerIsolationTest.spendsOfSingleCoinsDoNotDisplaceTheRecordsOfLargerOnes` and `recycledCoinsDoNotDisplaceTheRecordsOfAnotherOwner`.
