# Guarantors follow settled spends

## Problem

At 3-of-5, one equivocator and the two operators that were not asked for a spend are a quorum for its coins, for as long as the
lock lives. Settled coins were accepted again in 10 of 21 tries. They must be refused 5 s after the receipt, after any
outage, and while an operator's nodes run different versions.

## What the guarantor reads

| Option | Why not |
|---|---|
| Ask the ledger at each vote | Puts the ledger on the payment path |
| Poll `export_batch` only | Up to a batch (30 s) late, and every shard reads every spend of the partition |
| Catch up by state (spent intervals for each lock) | Without IDs an operator cannot tell whether its own record won or lost. Fully spent locks are in a hash index on disk and cannot be listed |
| A durable feed in the history file | A new snapshot format and 70 B more for each spend for ever, and it lacks the spends from before the upgrade |
| **A feed in memory, with exports for what it has dropped** | Chosen. Positions depend only on the log, so they survive a ledger restart. Exports already hold all history |

The feed does not wait for the mirror. A first sketch served only the committed prefix, but a spend could then get its receipt
and never be served, if the mirror died before the next poll. The cursor has two positions instead, of which only the
committed one is stored.

Pages were first 1,024 ranges, one for each round trip. That is 11,000 spends a second at 80 ms, against 27,000 for a shard at
the peak. They are now 8,192, written in slices of 1,024.

## Where the records and the cursor are

A followed spend is an ordinary record, written to all members. Keeping it on the primary alone would save four of six writes,
but every failover would have to read the ledger's history again.

The cursor is a claim about the operator, not about a node: these keys are durable through this position. Every successor
configuration has those records, so the claim can be gossiped and kept in a file of its own. That needs no new log entry, replication message or copy page, and a
released member that ignores the gossip loses nothing. A cursor stored as a pseudo-lock was rejected: a split leaves one child
without it.

## What failed

The first version skipped a spend if the primary's table held it. The random scenario broke that at seed 9. A primary's table can
hold a record of an earlier configuration that reached no backup. The follower skipped it, the cursor moved on, and the next
failover lost it. The follower now skips only what this primary has written, which it knows from a cache of 262,144 IDs. Failed writes are
sent again, and the cursor waits for all earlier writes. 5,000 seeds then passed, with 151,351 forbidden spends refused.

## Departure: a vote can wait

The simplest design lets no vote wait for the ledger. But two operators that return from an outage would then vote for
coins that settled minutes ago, which breaks the rule itself. So a shard that has not *polled* for 4 s refuses until it has
caught up, for at most 5 s. Tying this to staleness instead would be dangerous: a slow ledger, or the long first catch-up after
an upgrade, would stop all operators at once. A failed poll ends the wait, and a ledger outage never starts one.

## Cost

One run each of 3-of-5 at 15,000/s, with and without followers. Other jobs had the 32 cores at a load of 120, and both runs
accepted only about 60% in time, so the CPU figures are rough. The run with followers was also being profiled.

| For each transfer | Without | With |
|---|---|---|
| Guarantors' log growth | 686 B | 1,145 B, the expected 5/3 |
| Guarantors' CPU | 378 µs | 436 µs |
| Ledger's CPU | 65 µs | 85 µs |

In the profile, following was 4.7% of the guarantors' Java samples, and two fifths of replication's 18% is another 7%. The feed
was 5% of the ledger's. Native code, such as TLS and fsync, is not in these samples. The floor is six more table updates, 2.4 to
8 µs. [At the peak rate](../measurements/cost-of-the-safety-rules.md) the guarantors cost about 12 µs more.

A committee with 2k-n of 3 or more pays only for the empty polls.

## Limits

An operator's first catch-up reads two lock lifetimes of exports for each shard, oldest first. On a network with months of peak
traffic that would take days, during which only new spends and those already read are covered. An export gives no fallback
time, so a lock that is learned there is kept for up to two lifetimes.
