# A stopped cluster lost its ports

**Found by** a full test run: a node of `WorkloadAttacksTest` exited with "Address already in use" inside its own reserved block. No log of the other party exists, so the cause below is
shown to be possible, and not to have caused that run.

**Cause.** A block of loopback ports was taken while a process held its lock socket or a node had bound one of its ports. Neither holds for a cluster that `cluster down` has stopped, or between
the choice of an added node's ports and that node's start. Another cluster could take the block then, and whichever node started second failed. Users with two local clusters had the same risk.

**Fix.** A cluster assigns each block to its directory. A link in the temporary directory names a marker file under `nodes/`, and the block is taken while that file exists. So deleting the cluster,
also with `rm -r`, frees its ports, and nothing has to be cleaned up.

## Rejected

- Retrying the bind: the ports are in the network file by then.
- Putting added nodes into their cluster's block, and locking in `attach`: a stopped cluster still has no process that could hold the lock.
- A link to the cluster directory itself: each cluster that is created again at one path would keep the blocks of all earlier ones.

## Cost and remainder

A stopped cluster occupies one of 432 blocks for every 42 nodes, and one for each added node or group. The links are lost if the temporary directory is cleared, and the launcher of 0.5.0 ignores them.

## Test

`PortReservationTest.stoppedClusterKeepsItsPortsAndThoseOfChosenNodesUntilItIsDeleted`.
