# The HTTP API and the source of lists and reports

## Problem

A merchant needs a list of its payments and a report that reconciles with the ledger. Both must be equal at every gateway,
survive a lost gateway disk and cost the payment path almost nothing. A gateway forgets a certificate once the ledger has it,
and a merchant's payments lie in all ledger partitions, because a spend belongs to its owner's partition.

## Where the data lives

Only the last option was built. The other figures are estimates.

| Option | Cost | Verdict |
|---|---|---|
| A store on each gateway | A second replicated database on the payment path. It misses claims, transfers and other groups' payments | No |
| Scan the batch exports for each request | A day at peak is 10 billion entries | No |
| A chain per account in the ledger, of pointers into its log | About 26 B per transfer, but each row reads and decodes a whole bundle of 256 spends | No: daily reports would read the log 256 times |
| A chain per account that holds the spend, without its payee | 100 B per transfer on the primary, and one read per row | Chosen |

The chain is in the history file, so it is derived from the log and needs no replication. Every credit goes through one method
that requires a movement, and the audit that follows the ledger's tests compares each account's movements with the exported
batches. A skip list of checkpoints finds a height or index in at most about 190 reads, plus one per 262,144 movements.

`LedgerBenchmark` with 100,000 locks, 20,000 transfers/s and 14,000 merchants; one run each, on a shared machine with a load
average near 40:

| Per transfer | Before | After |
|---|---|---|
| History file | 63 B | 162 B |
| Event loop of the primary | 8.3 µs | 9.0 µs |

A payment's `id` is its encoded spend. A lookup by the 32-byte spend ID would need one index entry per transfer, whereas the
spend names its partition and lock. The price is an ID of about 170 characters.

## CPU per payment

    mvn -pl system-tests -am test -Dtest=HttpApiBenchmark -Dsurefire.failIfNoSpecifiedTests=false

Both protocols use the same gateway process, connection count, request size and pacing, in alternating rounds of 6 s. The
figures are that process's CPU time per accepted payment: the median and range of four rounds after one for warm-up, on a shared
32-core machine with a load average of 14 to 22. Every payment was accepted.

| Load | Binary | HTTP | HTTP's rate per core |
|---|---|---|---|
| 10 connections, 100 payments a request, 12,500/s | 65 µs (61 to 65) | 83 µs (71 to 91) | 78% |
| 200 connections, 1 payment a request, 2,500/s | 248 µs (242 to 260) | 298 µs (276 to 305) | 83% |

The goal was 50%, so nothing was tuned. HTTP was still getting faster in the last round. The single requests are dear in both
protocols, probably because the low rate also makes the vote batches small. The saturation rate was not measured; TLS and JSON
run on the gateway's event loop, so HTTP will reach that limit earlier.

## Retries

Guarantors remember the identity of a spend only for a while, after which a retry of a settled payment is a `conflict`. The API
therefore asks the ledger after that refusal, which costs accepted payments nothing. The first version accepted a recent payment
that was submitted again after its reversal, and paid a `refund_id` again if the amount differed. The ledger now identifies a
refund by spend and nonce. Refusing every reversed payment would need the ledger on the payment path, so each gateway
refuses only those whose reversal it took, from a bounded set in memory. The guide states that limit.
