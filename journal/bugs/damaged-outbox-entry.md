# A gateway halted on a damaged outbox entry

**Found by** a reading of the code (a model), and shown by `OutboxSpillTest`. The gateway halted although a peer had a copy, and then refused to start.

**Cause.** Every read of a log threw at the first damaged record.

**Fix.** The outbox skips damaged records, at its start and later, and copies what it lacks from its peers. Dropping a record is not enough: the next heartbeat would report it as finished,
and the peer would delete the last copy. So the outbox first takes a new incarnation, and the peers take the old one's records over, as after a crash.

Fetching the record by its ID and rewriting it was rejected, because the ID of a spilled record is only in the damaged bytes.

An independent tester (a model) broke the first version twice:

| Symptom | Cause | Fix |
|---|---|---|
| A refused spend was charged | The damaged record was its discard, of which no peer has a copy | At first, recovery after damage dropped each certificate whose payment ID this gateway had assigned to another spend. See below |
| A payment was lost with the disk of its other holder | The scrub had found the damage, but only a read started the repair | The scrub starts it too, and rewrites entries that are in memory |

**Cost.** The peers submit that gateway's backlog a second time. It takes payments, but is not ready until it has copied from both peers, which waits for the end of a spill.
A gateway without peers still halts, and so does one whose disk reports an I/O error.

**Tests.** `OutboxSpillTest`, `OutboxRebuildTest`, `DuplicatePaymentIdTest`.

## A second copy of each discard

**Found by** a second independent tester (a model), who got the refused spend charged in two more ways. A damaged discard at the end of the log is truncated like a torn write, so recovery saw no damage.
And peers that restarted copied the record before the check had run.

**Cause.** A discard was the only outbox record with one copy, and the check guessed at its content.

**Fix.** `DiscardLog` stores the ID of each discarded record in a second file, before the refusal is sent. Recovery skips a record that either file names, so no peer can copy it. The scrub rewrites that file from memory.
The check is deleted, and with it a lead: a compaction could move an entry beyond the positions that it covered.

**Rejected.** Asking the group about each recovered certificate, and dropping it if a majority has another spend. A restored peer can give a second spend that majority, and the dropped certificate is then an accepted one.

**Cost.** A discard takes a second fsync, in parallel with the first. The log `discarded-certificates`, of version 1, is created at the first discard and holds the newest 65,536 IDs.

**Test.** `DuplicatePaymentIdTest`.

## A restart forgot the damage

**Found by** a reading of the code (a model). A gateway that had dropped damaged records waited for both peers. After the damaged segment was deleted, a restart made it ready beside a stopped peer, whose disk an operator could then replace.

**Fix.** The snapshot `certificates-damaged` or `completions-damaged` exists until both peers are copied again.

**Test.** `OutboxSpillTest`.
