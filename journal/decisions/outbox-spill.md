# An outbox that only the disk limits

## Problem

Every unfinished record had about 250 B in three in-memory indexes, so the outbox stopped at a million. By extrapolation that is 33 to 90 minutes without
the ledger, against an accept margin of 24 h.

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| A smaller index, or a bitmap for each part of the log | Still grows with the backlog |
| An embedded key-value store | A second fsync path for payments, which the simulator cannot run |
| A cursor for each creator and ledger partition | No partition delays another, but a drain reads the log once for each cursor |
| **Index the oldest 65,536 records, and scan the log for the rest** | Chosen. Nothing changes while the ledger is up |

One index holds a gateway's own records and its peers' copies. Gateways cannot wait for each other in a cycle: a creator logs a record before any peer does.

A new record is indexed at once when all spilled ones would fit too. Otherwise the scan, which reads only durable records, would not catch up under load.

The copy at a start listed records in order of ID, which needed the index. It now follows the peer's log. Held IDs are kept as ranges, because without them each
restart would add another copy of the backlog. That set is bounded, and an ID that it omits only costs a duplicate.

A full disk halts a node, which then cannot drain. So the outbox refuses when 256 MiB are left.

## Measurements

Single runs on real processes, with both ledger nodes killed. Every payment was accepted and settled, with no violation.

| Run | Result |
|---|---|
| 5-of-7, one shard per operator, 5,000 payments/s, 17 to a record | The three logs grew by 2.35 MB/s together: 235 B for each copy of a payment |
| 2-of-3, 1,400 payments/s, one to a record, no ledger for 120 s, one gateway killed after 95 s | 414,088 entries in the group, twice its three indexes. They drained in about 35 s |
