# A shard voted for settled coins during a catch-up

**Found by** independent testers (models), one by reading the code and one with a partition.

**Cause.** A shard that had been down waited for at most 5 s, and a shard that had been cut off from the ledger did not wait at all. "Settled coins are refused" and "no vote waits over 5 s" cannot both hold for a long backlog.

**Fix.** The first promise wins. A shard remembers the time of its last poll that left no backlog, and the next primary inherits it. Once that time is 5 s old, a backlog suspends the followed committees' votes for as long as the ledger serves it.
A timeout, two other failures of a poll, or two failed reads of an export lift the suspension, so a ledger outage stops no vote. A reopened shard skips the batches before its reopening, whose locks it refuses anyway.

**Failed attempt.** The first fix counted the 5 s from the ledger's first answer, and passed on the time of the last attempt. A shard that had been cut off, and its successor, still voted for settled coins for 5 s.

**Cost.** Only where 2k-n is below 3. An operator is out of service for its whole catch-up. After a ledger outage all operators catch up at once, so payments pause while the ledger settles its backlog faster than they follow.
A new primary waits up to 1.5 s for a silent ledger.

**What cannot hold.** A shard votes between the end of a partition and the ledger's first answer, which a tester measured as 1 s. Take two executions in which no poll has been answered for a minute and a vote request arrives. In one the ledger is
down, and the vote must not wait. In the other the ledger has settled the coins, and the link has just returned. The shard has received the same messages in both, so it must answer both alike. Waiting for the ledger instead would delay every tap of an outage by a timeout.

**Tests.** `SpendFollowerTest`: the tests of a long catch-up, `refusesSettledCoinsFromTheFirstPageAfterAPartition` and `successorOfAPrimaryThatWasCutOffFromTheLedgerRefusesSettledCoins`.
`votesWithoutDelayWhileTheLedgerIsSilent` and `votesForSettledCoinsOnlyUntilTheLedgerAnswers` are the two executions.
