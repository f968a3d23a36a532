# The merchant's back office

## Problem

A payment could be found only by its `id`, which encodes the spend. A merchant knows the `payment_id`, and a failed tap has no answer with an `id`.
Reports had no dates, order references or refund IDs, and there was no feed and no payout. None of it may add work to a tap, or memory that grows with history.

## Decisions

| Question | Chosen | Rejected on paper |
|---|---|---|
| Where the index is | Derived by each ledger primary from its batch entries, off the event loop | In the gateways: per-tap work, and a second replicated store. In the state machine: per-payment work on its loop, and no old payments |
| Freshness | The open batch too; a query waits for the index | Sealed batches only: an exit gate could not refund for 30 s |
| The feed's cursor | One ledger position for each partition | One number: it needs a sealed batch to order the partitions |
| Order references | A note in the ledger, outside the batches | In the spend: every wallet must upgrade. In the payment ID: 16 bytes, and one order can have several taps |
| `refund_id` in a report | Matched by spend, amount and batch when the report is read | In the debit: it changes the signed batches |
| Payouts | Transfers that the merchant signs, with the list's digest stored first | Signed by the acquirer: an API key could then empty the account |

## The first index was too expensive

It had a RocksDB key for each spend ID and each payment ID. On a quiet 32-core machine the ledger went from about 35 to 54 µs a transfer, with
bursts of 2.5 cores that failed taps at 55,000/s. The guess had been 5 to 10 µs. This was the worst gap; the queries were fast enough at once.

The second collects 8-byte entries in an array, sorts a million at a time and packs each of 65,536 buckets into one key. A backlog that no query awaits is paced.
Building it again for 3.0 million payments took 4.5 µs of CPU each, in JVMs that had just started, and 17 B. That is too little data for a compaction, whose cost is unmeasured.
The two changes were not measured separately.

The price is that a lookup reads its bucket in every run, so it grows with history: by calculation 2,000 keys for each billion payments of a partition.
Merging old runs into more buckets would remove that, and is not built.

Single runs of `BackOfficeBenchmark` on 8 shared cores; CPU of the ledger, then of the gateways:

| | First index, 2.0 million | Second, 311,000 | Second, 3.0 million |
|---|---|---|---|
| Lookup | 4.0 and 2.7 ms | 6.3 and 3.0 ms | 3.5 and 1.7 ms |
| Report row | 12 and 8 µs | 17 and 10 µs | 10 and 7 µs |
| Event | 7 and 6 µs | 8 and 6 µs | 7 and 6 µs |
| Report row of a small merchant | 163 and 17 µs | 205 and 25 µs | 211 and 18 µs |

The figures include compilation and idle work. A small merchant's row decodes a whole bundle of 256 spends.

## Tried as a new user

The guide's commands and those of the back office ran from the release archive, outside the checkout, with only `network.json` and an API key.

| In the way | Change |
|---|---|
| `report --write` into a missing directory named a temporary file | It creates the directory |
| A new merchant has no available balance for a day, so a payout cannot be tried | The error says when money is released, and the manual says how to fund a local merchant |
| A report for today is refused | Kept, because an incomplete day would look complete. The error says to omit `to` |

Dates are ledger time, which lags after an outage. The log holds no wall-clock time that could correct it.
