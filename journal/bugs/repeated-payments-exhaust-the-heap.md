# Repeated payments and restarts filled the table of payment IDs

**Found by** an independent tester (a model). One merchant repeated 400,000 payments every 10 s. The table of payment IDs passed its limit of 4.2 million entries, and two of three gateways with 192 MiB of heap exited.
The tester also read the last three causes from the code.

| Cause | Fix |
|---|---|
| A repetition appended a renewal, but did not count as a payment. Until 520,000 new IDs had arrived, nothing expired and the table did not count as full | Superseded entries have a budget of a third of the limit. Beyond it, an ID that needs a renewal is not decided. A block that only waits for later payments is moved, which frees them |
| Each restart renewed all entries, so a gateway that restarted every 15 minutes expired nothing | Each log record has the *table time*, which stands still from the stop to the end of the recovery |
| A new disk made both peers append every ID again, and each further disk added another copy | An oldest block without a current entry is dropped once both peers have read it |
| A recovery or a hand-over copied without regard to the limit | It expires old entries for each page, and waits at 1.5 times the limit while time alone can free space |

**Why the restart needs no renewal.** An old disk may have lost a renewal, but the peer that agreed has it after the disk's cursor, and the recovery copies it. The renewal at a restart never sufficed
for that, because the backup can be from after the expiry. It did cover one case: a long recovery skips the renewal of an ID that it has already copied. The stopped clock now covers that. The retention time rose by 15 s,
for a renewal that two members skip in turn.

## What was rejected or failed

| Option | Obstacle |
|---|---|
| Mark a repeated entry instead of appending it | A peer may already have dropped the ID, so the renewal must reach it as an entry. That needs a second kind of page |
| Start the 15 minutes only after 520,000 later payments, so that younger entries need no renewal | Members count different payments, so an entry that is young at one has expired at another |
| Move entries at any time, and keep the age of each | It needs a time and a count for each entry. Peers that have expired a moved entry add it again, so two members can keep it for ever. A member whose peer is down must refuse anyway |
| Drop a superseded block at once | The later entry may be one that does not renew at its readers. A mutant lets two spends win |
| Stop reading the peers when superseded entries reach their budget | A reader that lags renews every entry that it reads, which sustains the lag |
| Make a recovery wait at 1.5 times the limit in every case (built first) | 58 of 60 simulated histories with small tables never ended: the oldest entries waited for payments, which waited for the recovery or a layout switch |
| Leave the early drop to the maintenance timer (built first) | The copy outran it, and a table of the documented size was full for a moment |

## Cost and limits

- The log's format is version 6, with 1 to 5 more bytes in a record. Entries of version 5 are renewed once. No message changed.
- While the budget is used up, late retries are `pending`, and late lookups of voided taps `unavailable`, for all merchants of that home. That ends within 16 minutes of the repetitions.
  A retry of a paid spend falls back on a ledger lookup, but in the run below none was accepted that way; the starved ledger refused 134,000 queries as overloaded.
- A move starts an entry's count of later payments again. So moves stop when current entries take half of the limit, and the refusals then last until 520,000 new IDs have arrived.
- A copy still renews, so disks that are replaced again and again, less than 15 minutes apart, keep every ID. A recovery into a table whose oldest entries wait for later payments is bounded only by the peers' tables.

On real processes with 128 MiB of heap, 1.4 million requests for 100,000 payments left the tables at 1.02 million entries, against a limit of 2.8 million. Another merchant's tap was accepted afterwards.

## At 15,000 payments a second

A home usually holds 14.2 million entries, or 340 MB. With 14 GiB of heap the limit is 268 million, which even a table that expired nothing would reach only after five hours. In the simulator, a fault every 80 s
(30 s down, or a pause of 60 s) raised the peak to 1.35 times the usual size.

After a restart, both peers merge what the restarted member has copied. Their pages now have 8,192 entries instead of 32,768. CPU times for a table of 14 million entries, on a busy machine:

| Step | Time |
|---|---|
| A peer merges a page of 32,768 renewals | 17 to 19 ms, at most 35 ms |
| A peer merges a page of 8,192 renewals | 4.5 ms, at most 5.6 ms |
| The restarted member builds its table | 7 s |

On real processes at 300 taps/s in three sites, one site's gateway paused for 60 s and resumed. Every tap was accepted in time, and the slowest took 270 ms.

**Tests.** `PaymentIdStoreTest` compares the table with a map under repetitions and restarts. `HomeSimulationTest.decidesEachPaymentIdOnceWithSmallTables` does so for a group under random faults.
`HomeCapacityTest` runs the restarts and the new disks. `SlipMutationTest` has five more mutants.
