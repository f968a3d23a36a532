# A later command undid the revocation of a node

**Found by** independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| A revoked node answered with a forged announcement, and `replace-ca` gave it a new certificate | The command adopted the highest serial of any node | It starts from the ledger's announcement, skips the nodes that this revokes, and adopts a newer one only if two nodes agree |
| A resumed `replace-ca` admitted a removed node again | It dropped all revocations, although the new CA had issued that node a certificate | Only the run that created the CA drops them |
| A node with a new disk admitted a node that was revoked before the operator's registration | The ledger never got that announcement | `operator.json` carries it, and `operator register` publishes it |
| A thief announced serial 2^63-1, and `reset-ca` overflowed | Any serial was accepted | A serial grows by a bounded step |
| `reset-ca` in an older backup cut the newer nodes off, and exited with 0 | It skipped the comparison with the announced addresses | It fails and names them, before it issues a node certificate |
| Two runs of `reset-ca` signed one serial | It depended only on the ledger's | It includes the wall time |

Verifying a node's answer was not enough, because every node has the voting key.

A node with a new disk is covered in [its own entry](new-disk-misses-announcements.md).

**Cost.** While the ledger is down, a certificate command needs two nodes. An `operator.json` with an announcement needs `operator register` of 0.4.0.

**Tests.** `OperatorLifeCycleTest`, `JoinNetworkTest` and `AccessReplicasTest`.
