# A confirmed access change was lost with one disk

**Found by** independent testers (models). `access revoke-auditor` and `certificate replace-ca` succeeded while the mirror was down, and the loss of the primary's
disk undid them. A primary with an old disk served the old policy until its next poll, and accepted a second policy with a used serial, which other nodes then ignored.
A pair that got new disks during its upgrade from 0.2.0 turned private.

**Cause.** The policy and the announcements are files beside the mirrored log, and had none of its rules.

## Fix

- A change of the policy reads every ledger node and then writes to every one. A primary confirms an announcement only once its mirror has fetched it.
- `PeerSynchronization`: until the peer has answered after a start, a ledger node is not ready, and refuses private reads, changes and polls with `UNAVAILABLE`.
- A guarantor treats the network as private until a ledger node has answered. That also covers a lost `access-policy.snapshot`.
- A ledger node without the method runs 0.2.0, so its answer means "public".
- A serial has the wall time below its count of changes. An interrupted change can still reach other nodes and then be lost, and the next one must outrank it.

The first attempt used the wall time alone. Two overlapping commands then both succeeded and one change was lost, as a tester (a model) showed.
Moving both into the log was rejected: a rule of the ledger would change, and a revocation would wait for a batch.

## Cost

A change needs every mirror, as the ledger's batches do. A wallet of 0.2.0 cannot read a guarantor that restarted during a ledger outage. The two nodes of a pair poll each other every 200 ms.

## Tests

`AccessReplicasTest`.
