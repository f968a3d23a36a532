# An accepted payment with one copy

**Found by** an independent tester (a model), with the ledger down and the link between gateways A and C cut. A's `fsync` stalled. B stored the certificate, and restarted
with an empty disk. When the stall ended, A answered `accepted`. Later A lost its disk while all three were ready, and 5 of 5 payments were never paid.

**Cause.** A still counted B's acknowledgment, and B's rebuild missed the record, because A served only durable records.

**Fix.** A copy also has the source's records that are not durable yet, from memory. The creator appends a record before it sends it, so every rebuild that starts after an
acknowledgment finds the record at the creator, and a creator that has restarted no longer counts anything.

| Other option | Why not |
|---|---|
| Wait for the source's `fsync` | A stalled disk then looks like a peer that is down, and is also the disk that is most likely to be lost next |
| Discard the acknowledgments of a peer that has restarted | The creator may learn of the restart only after it has answered |

## An old disk that reported ready

Found by reading. A gateway on a rolled-back disk was ready while a peer was down, although that peer could hold the only copy of a certificate.

Each gateway now reports its log's durable position to its peers five times a second. At its start it asks for the last report, and a shorter log counts as a damaged one: the
gateway is ready only after it has copied from both peers. A disk from another history with a longer log passes that test, so `outbox_repaired` in `/status` says whether both peers have been copied.

### A holder with a stale position

An independent tester (a model) broke the first version of that check. A could not call B, so its certificates were on A and C. C was killed, A and B handed over, and A restarted from a backup.
A was ready, C's disk was replaced, and 5 of 5 accepted payments were never paid.

**Cause.** Positions travelled only in A's own calls, but its promise travelled in the reply to B's call. So B held the promise with a position from before the cut.

**Fix.** The peers keep positions in memory only. A gateway recovers without one peer only from its holder, so the holder must know the position:

- The reply to a report has the server's own position.
- A holder accepts a promise only after such an exchange. A recovery also counts a peer's table only after one; otherwise a repaired link could make the gateway ready before its next comparison.
- A position names its process. Only a gateway's own report, which follows its comparison, replaces those of earlier processes. So a reply from an old disk erases no evidence, and a delayed report lowers no position of its process.

The periodic replies alone would leave a window after each repaired link. A field in the copy reply would change a released format. Requiring `outbox_repaired` before every replacement of a disk
would forbid it whenever a gateway has restarted since the disk was lost, so the runbook requires it only for a disk that may be old.

**Cost.** One more round trip in a hand-over, and for each peer in a recovery.

**Tests.** `HandOverRestartTest`: `gatewayOnAnOldDiskIsNotReadyAfterAHandOverAcrossAOneWayCut` and `handOverAndRecoveryAwaitTheOutboxPosition`.

## The other replicated stores

These were read for the same mistake. None has it.

| Store | Why an acknowledged record is found again |
|---|---|
| Payment IDs, and the acquirer's table with its webhooks | Copies are served from memory, and the member that counts an answer has the entry before it asks |
| Webhook cursors, group state, revoked API keys and voting keys, early reversals | No acknowledgment is counted. Each start merges the peers' state, which they serve from memory |
| The deny list | An answer names the peer's process, and a new one gets the whole list again |
| The ledger's log | The primary sends only durable records, and a mirror opens a session only after its own `fsync` |
| Announcements and the access policy | The write blocks before any answer, and the pair's nodes poll each other |
| A guarantor's shard | A commit needs all members, a seal fails the open commits, and a restarted member takes no part in its old configuration |
| The shard map | Any two majorities of its four voters share two, and a new disk is a new voter |

**Cost.** The records of one `fsync` stay in memory, at most twice the 64 MiB of the write queue. Method 700: ten small calls a second for each gateway, and one more round trip at a start.

**Tests.** `OutboxSpillTest`: `recordsInTheCreatorsFsyncOutlastTheDiskOfTheirOtherHolder` with its mutant, `randomStallsAndLostDisksLoseNoDurableRecord` and `memberOnARolledBackDiskIsNotRebuiltWhileAPeerIsDown`.
