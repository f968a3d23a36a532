# An unreadable sector stops a node whose peer has the data (open)

**Found by** an independent tester, a model. Reads of one sector of a log failed with EIO. A gateway halted and a ledger primary did not start, while both repair wrong bytes in the same sector.

## Cause

Only the scrubber's check takes an `IOException` for damage. The search for the next record, the recovery of the last segment, the check of headers and the reading of snapshots let it escape.

## A fix that was undone

Commit `e4d2c070` presented an unreadable sector as zeros, so that checksums reported it like other damage, and refused a log whose tail was unreadable.

A second tester let the first four reads of a log's last sector fail, and later ones succeed. The recovery took the zeros for a torn write, and the check of the tail, which read again, passed. A one-node operator then gave 28 second votes,
and a ledger without a mirror lost 14 receipts. Halting is better, so the commit was undone.

A fix must decide on the very reads that found the log's end, and must never write back bytes that it has zeroed. Its test needs reads that fail only for a while.

## Test

`UnreadableSectorTest`, as an expected failure.
