# A shard voted for settled coins during a long catch-up

**Found by** an independent tester (a model), by reading the code.

**Cause.** A shard that had been down waited for at most 5 s, and a shard that had been cut off from the ledger did not wait at all. "Settled coins are refused" and "no vote waits over 5 s" cannot both hold for a long backlog.

**Fix.** The first promise wins. A backlog suspends the followed committees' votes for as long as the ledger serves it: at once after the shard's own outage, and otherwise after 5 s. The next primary inherits the suspension.
A failed poll, or two failed reads of an export, lift it, so a ledger outage stops no vote. A reopened shard skips the batches before its reopening, whose locks it refuses anyway.

**Cost.** Where 2k-n is below 3, an operator is out of service for its whole catch-up. If the ledger settles faster than more than n-k operators can follow for 5 s, payments pause until they have caught up. Other committees are unaffected.

**Limit.** A shard cannot tell a partition from a ledger outage, so it votes with what it knows until its first poll after the partition. A tester (a model) got such votes for 1 s.

**Tests.** `SpendFollowerTest`: the three tests of a long catch-up, and `refusesSettledCoinsOnceTheLedgerIsReachableAgain`.
