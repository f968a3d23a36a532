# An unreadable sector stopped a node whose peer had the data

**Found by** an independent tester, a model. Reads of one sector of a log failed with EIO. A gateway halted and a ledger primary did not start, while both repair wrong bytes in the same sector.

## Cause

Only the scrubber's check took an `IOException` for damage. The search for the next record, the recovery of the last segment, the check of headers and the reading of snapshots let it escape.

## Fix

`UnreadableSectors` repeats a failed read sector by sector and presents those that fail again as zeros. Logs and snapshots then report them by their checksums, and each role repairs them as it does other damage.

- An unreadable sector after the last valid record makes the log refuse to open. As zeros it would pass for a torn write, and a guarantor would forget votes.
- A repair replaces the whole sector first, because the kernel reads a page to change a part of it. For that reason a damaged segment does not become a spare either.
- An unreadable header is not restored alone. That would zero the records in its sector, and a short segment would look empty after a crash.
- More than 16 such sectors in one read are a failure of the device, and still halt the node.

## Cost

A start reads the rest of the last segment once more. A ledger node with an unreadable tail refuses to run although its peer has the records, and needs `signonce init`.

## Test

`UnreadableSectorTest` uses a new fault of the simulated disk, which also fails a partial write of the sector. No real device was tried.
