# Remembering paid invoices

## Problem

The Java wallet forgot a settled spend after the recovery delay, and the TypeScript wallet after 24 h. Both then signed its invoice
again. TypeScript also signed the same payment ID with another amount at once. An invoice has no timestamp, so no age makes it safe
to forget one, and yet the storage must be bounded.

| Option | Size after a million payments | Verdict |
|---|---|---|
| Keep every payment | About 1 GB with proofs | Unbounded |
| Keep the newest N IDs | Constant | Signs an older invoice again |
| Keep a 64-bit digest of each | 8 MB | Unbounded, though slowly |
| A Bloom filter from the start | 4 MiB | Too large for a wallet with ten payments |
| **Digests, moved into a 4 MiB filter when there are many** | Under 5 MiB | Chosen |

A filter errs only by refusing an unpaid invoice, which costs a new tap. With 2^25 bits and 16 hashes the calculated rate is 2 in 10
million after a million payments, 4 in 10,000 after two million and 1% after three million. A wallet that pays every 333 s needs ten
years for the first million.

The digest covers owner, merchant and payment ID, and not the amount. In Java the newest 1,024 are in the checkpoint and the rest in a
snapshot, whose loss the checkpoint detects.

## After a restore

A restore from the key loses the history, and the ledger's queries cannot rebuild it. `get_movements` lists a payment under its payee,
and a wallet pays offline, so it cannot ask when it learns the payee. `export_batch` has every spend, but no index by owner.

Two checks remain. An SDK terminal takes one payment for each invoice, and a gateway group refuses a second spend of a recent payment
ID. `WalletInvoiceTest` shows the second.
