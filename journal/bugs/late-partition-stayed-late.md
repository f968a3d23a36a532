# A ledger partition that fell behind stayed behind

**Found by** the [fourth run at full size](../measurements/where-the-time-goes.md#run-4). One partition settled 417,000 of 3.4 million accepted payments, with receipts after 13 to 42 s, and did not recover
when the load ended. Two others were in the same state for minutes.

## What the samples show

The first reading was that guarantors' lookups had caused it. The samples of partition 5 say otherwise. Times are seconds after the first sample.

| Time | Host withheld | Settled/s | Voided/s | Submissions answered/s | Refused/s | Receipt | Loop busy |
|---|---|---|---|---|---|---|---|
| 240 | 11% | 12,700 | 2,800 | 401 | 0 | 0.15 s | 62% |
| 250 | 26% | 6,200 | 4,700 | 154 | 4 | 1.5 s | 71% |
| 270 | 16% | 130 | 4,000 | 33 | 119 | 6.7 s | 78% |
| 330 | 3% | 51 | 2,800 | 43 | 544 | 14 s | 96% |
| 540 | 1% | 0 | 640 | 7 | 570 | 43 s | 92% |

A guarantor asks only about records that are a minute old, so the lookups began after the collapse. They then helped to sustain it. At the end the loop was full while it applied under 1,000 items a second, on a calm host.

## Causes and fixes

| Cause | Fix |
|---|---|
| Certificates and reversals shared one backlog of 16 MiB. A gateway halves its window of certificates on each refusal, but kept sending reversals, which took every byte that became free | Certificates have a backlog of their own |
| Five kinds of query had a scheduler each, and each could take half of the loop | One `QueryBudget` for all: a half, or a quarter while settlement is late. The kinds get equal parts |
| A query that needs history runs again after each read. Those runs were outside any limit, and included all signatures of `prove_locks` | They are steps of the query's scheduler |
| Submissions are applied one at a time, and a reversal waited for reads in its turn. Each wait put it behind the reads of the whole backlog, and then behind every loaded query. That explains 7 to 40 submissions a second with an idle disk | The turn has its own reading thread, and waits for at most 8 ms of queries and one step. The search for finished returns no longer holds the turn |
| The loop signed up to 256 proofs in one step | At most two workers sign them |
| Queries were answered long after their callers had timed out and asked again | A query that has waited 1 s for its start, or for a signing worker, gets `OVERLOADED` |
| Every operator looked up each lock whose certificate was still in an outbox, and learned nothing | A late partition refuses lookups of more than 16 locks. A guarantor then sends one a second, as in an outage, and the receipts cover its locks later |

*Late* means that a gateway's bundle has waited for more than 500 ms within the last 4 s.

## Measurements

`LedgerBenchmark DIRECTORY 2000000 20000 SECONDS 2` at 36-of-60 in bundles of 100, with `-DfailedPercent=40 -DlookupRate=200000`, on six cores of a shared Zen 3 machine that also ran the client.
The runs alternated. The figures are from the last of three rounds. A failed bundle's time includes its reversal and its two queries.

| `proofRate` | The loop's time for a transfer, before | After | Receipt p99, before | After |
|---|---|---|---|---|
| 10,000 | 41.1 µs | 24.3 µs | 2,904 ms | 157 ms |
| 20,000 | 51.9 and 48.4 µs | 26.1 and 24.2 µs | 2,101 and 1,057 ms | 468 and 238 ms |

At 20,000 transfers a second, 50 µs is the whole loop. The old code fell behind in four of six rounds at the higher rate, and the new code in none. The new code still had slow rounds: a p99 of 1.6 to 6.3 s in the first 10 s
of the JVM, against 4.1 to 11.8 s, and once 3.0 s in a second round, against 4.1 and 0.6 s. The benchmark does not count the queries that were refused.

The fixes were measured together. By the workers' CPU time, which rose by 14 to 19 µs, signing off the loop is about three quarters of the gain here. The benchmark's client never backs off, so it does not show the
starvation of certificates; `LedgerOverloadTest` does. [The loop of a healthy partition](../measurements/ledger-headroom.md) has the later changes.

## Weighed and not built

| Option | Why not |
|---|---|
| Strict priority for certificates | A failed tap's return has a deadline of two batches and needs operations and queries. A certificate has until its lock's fallback time |
| Let each guarantor decide that receipts are late | It cannot tell a late tree from one whose taps all failed. The partition knows, and its refusal also reaches guarantors of release 0.4.0 |
| Drop submissions whose caller has timed out | The repetition would do the same work, and a certificate must not lose its position before a reclaim |

**Tests.** `QuerySchedulerTest`, and `LedgerOverloadTest` for the backlogs, the lookups and the signing workers.
