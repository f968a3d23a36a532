# A gateway halted on a damaged outbox entry

**Found by** a reading of the code (a model), and shown by `OutboxSpillTest`. The gateway halted although a peer had a copy, and then refused to start.

**Cause.** Every read of a log threw at the first damaged record.

**Fix.** The outbox skips damaged records, at its start and later, and copies what it lacks from its peers. Dropping a record is not enough: the next heartbeat would report it as finished,
and the peer would delete the last copy. So the outbox first takes a new incarnation, and the peers take the old one's records over, as after a crash.

Fetching the record by its ID and rewriting it was rejected, because the ID of a spilled record is only in the damaged bytes.

An independent tester (a model) broke the first version twice:

| Symptom | Cause | Fix |
|---|---|---|
| A refused spend was charged | The damaged record was its discard, of which no peer has a copy | After damage, recovery drops each certificate whose payment ID this gateway has assigned to another spend |
| A payment was lost with the disk of its other holder | The scrub had found the damage, but only a read started the repair | The scrub starts it too, and rewrites entries that are in memory |

**Still open.** A second tester got the refused spend charged in two more ways. A damaged discard at the end of the log is truncated like a torn write, as before this fix. And peers that restart
copy the record before the check has run. The fix stays, because it also prevents the loss of an accepted payment. Untried: ask the group about each recovered or copied certificate whose payment ID is assigned to another spend.
A simulated test of the first way did not show the fault.

**Cost.** The peers submit that gateway's backlog a second time. It takes payments, but is not ready until it has copied from both peers, which waits for the end of a spill.
A gateway without peers still halts, and so does one whose disk reports an I/O error.

**Tests.** `OutboxSpillTest`, `OutboxRebuildTest`, `DuplicatePaymentIdTest`.
