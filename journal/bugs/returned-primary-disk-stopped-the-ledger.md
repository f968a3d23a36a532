# A returned disk of the primary stopped the ledger

**Found by** an independent tester, a model. The primary's volume disappeared while it held a command that the mirror lacked. The primary got an empty disk, and later the first volume returned.
It stayed unready, and logged a failed call to the mirror every 15 ms. If the mirror had a newer snapshot, it halted with `the logs have diverged`. One old disk must stop nothing.

## Cause

Recovery assumed that one log is a prefix of the other. A replacement continues from the mirror's end, so the first disk's uncommitted tail is a branch. Recovery asked the mirror for records from the end of that branch, which is inside a record.

## Fix

`DivergentTail` compares the logs before any replay, so no snapshot can contain the tail either. It drops the tail if all of this holds, and otherwise the primary halts:

- The mirror's first differing record is a takeover marker. A primary logs that first whenever it had to catch up with its mirror.
- The tail starts after the primary's snapshot and its archived log.
- The tail has no step of a batch that the coordinator orders only after an earlier step in the tail was committed.

The marker is an empty `UnlistSpends`, which has no effect and which the last release reads. The delay between calls to a failing mirror now grows until an append or a reconciliation succeeds.

## Rejected

- Always taking the mirror's log would silently drop receipts after two rolled-back disks.
- A durable committed position would be exact only with a second fsync before each receipt.

## Cost

Each start compares 1 MiB of log. If the mirror was rolled back and the primary replaced at once, which is two faults, and the first disk returns later, a tail shorter than about one batch is dropped although it had receipts.
The network had by then continued without it. A replacement under 0.5.0 left no marker, so its first disk halts the primary, now with a message that names this cause.

## Still open

A second tester replaced the disk by a copy that was not behind the mirror. No marker was logged, so the first disk's return halts the primary, with no loss. Logging the marker at every start would close that.

## Test

`RecoveryTest` returns such a disk after 0, 3 and 200 further payments, and requires a halt for a branch with committed batches.
