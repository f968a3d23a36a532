# Two lock IDs with one 128-bit prefix could get a second vote

**Found by** an independent tester (a model), by reading the code. Finding such a pair takes about 2^64 hashes, so it was not run on real processes.

**Cause.** A guarantor keys its records by 128 bits of the lock ID. That only caused refusals until locks began to close: the closure of one lock deletes the records of both, and sets the bit of only one.
A proven lock also lent its number to the other, which then got votes before it was funded.

**Fix.**

- A verified proof counts only for an ID whose third word matches too.
- The ledger reports no closure for a reference that names two locks. Their records stay until the fallback time.
- A closure keeps a lock whose newest record is under a minute old at its time, because the second lock may have been funded after the ledger's answer.

Storing whole IDs was rejected: the records of earlier releases and the ledger's references have only 128 bits. What remains needs the collision, and a closure that takes over a minute from the ledger's answer to a member that keeps serving.

**Cost.** Two more index lookups at the ledger for each closed lock. A slot has 8 more bytes. A lock still takes at most 80, because the slot index is now half to three quarters full instead of at most half; its entries carry hash bits, so the longer probes stay inside it.

**Tests.** `LockTableTest`, and `RecordTableTest.proofOfOneLockDoesNotCountForAnotherWithTheSameIdPrefix` and `closureKeepsARecordThatIsNotOldAtItsTime`.

## Still open

`RecordTableTest.lateClosureKeepsTheRecordOfAnotherLockWithTheSameKey` is the expected failure. Two fixes without a new format were examined on paper:

- Bound a closure's age at each step: in the ledger's feed, at the primary and at each member. The last step compares the clocks of two machines, so a skew would stop all closures, or let a late one pass.
- Let the ledger refuse a lock whose 128 bits equal those of a closed one. That reads the history index for every new lock.

What remains is to store the third word of the ID with each record, and to name it in a closure.
