# The headroom of a ledger partition

## The question

At 20,000 transfers a second, primaries were 55 to 72% busy on their event loops, so a host that withheld half of the CPU stopped them. What takes that time, and can it be 25%?

## What the full runs show

I had expected certificates to be the cost. In the calm intervals of the [third run](where-the-time-goes.md), a primary settled 20,700 a second with its loop 23 to 26% busy. Each 1,000 failed taps a second added about 7 points,
or 70 µs for each: the reversal, two queries with a signature, and the certificate of the return. In a calm profile of one lane, sockets, TLS and decoding were about 40% of the loop. The rest was flat, and mostly cache misses.

Guarantors' lookups rose from 60,000 to 340,000 a second over all partitions, a minute after each burst of failed taps. A receipt states that a lock is spent from coin 0, so the retry of a failed tap got none, and every operator
that had voted for it looked its lock up.

## Changes

| Change | Own gain |
|---|---|
| [Workers sign the proofs, and queries share one budget](../bugs/late-partition-stayed-late.md) | With 40% failed taps and a flood of queries, 41 to 24 µs of the loop for a transfer |
| A peer thread does TLS and decoding, in a network of 16 operators or more | With 1% failed taps, 8.7 to 6.2 µs of the loop, and 2.3 µs on the new thread. In the flood, 22.7 to 22.6 µs, and 5.5 µs on the new thread. One run each |
| A query loads the rows of all its locks before it reads them | In the flood, 24.3 to 22.7 µs. That is one run each, and within the noise |
| Leaves above a gap get a second receipt when the gap closes | Not measured under load. It removes about 39 lookups for each retried tap (calculated) |

The second receipt covers all such leaves of a tree, and is computed when the certificates settle. Keeping the trees to name each leaf apart would hold 20 kB for each. One gap that stays open for a minute
therefore leaves the other waiting leaves of its tree to lookups.

## Results

`LedgerBenchmark` at 36-of-60 in bundles of 100, with `-DfailedPercent=1 -DlookupRate=20000 -DpeerThreads=1` and a batch every 5 s, on six cores of a shared Zen 3 machine. Single runs, without the first 10 s.

| Locks | Transfers/s | Loop busy | Receipt p99 | Longest receipt |
|---|---|---|---|---|
| 6.7 million, 150 s with a snapshot of 0.9 GB | 20,000 | 11 to 13% | 91 to 134 ms | 326 ms |
| 2 million, 24 s | 40,000 | 20 to 28% | 115 to 200 ms | 404 ms |

After the first run, the primary restarted in 16 s, in a warm JVM. The benchmark has one client on loopback, and so lacks the polls of hundreds of nodes and the tunnels, which cost more than the certificates did in the full runs.

One run of a whole 11-of-16 network on six cores, at 800 taps a second of which a tenth were aborted, paused the primary for 5 s, cut its power, and paused it for 20 s. Every 10 s from the first fault on had a
success of 1.0, and nothing stayed unsettled. The checker reported 1,380 late returns. All came from the first minute, before any fault, when 22 cold JVMs overloaded the six cores.

## On three lanes of real machines

With the changes above, three lanes ran at 10,000 taps a second each, and 30 to 70% of the taps failed for reasons outside the ledger. The primaries were 70 to 89% busy, with 4,000 to 10,000 reversals a second each.
They no longer stayed behind: receipts rose to 8 s for up to a minute, and then fell below a second while the load continued. In those minutes two partitions settled under 700 accepted payments a second, because returns filled
the backlog of certificates. A third of the loop was prefetching.

| Cause | Change |
|---|---|
| A return lies below its retry, so it read its lock's whole leaf, although it only appends to it | It reads the leaf only if that is full |
| One missing blob repeated the prefetch of the whole command | Only the items that missed are repeated |
| Memory held the last 16 MiB of the history, which was 3 s, so a return read its reversal from the disk | It holds a 64th of the maximum heap, from 16 to 128 MiB |
| Waiting receipts checked all their inputs every 4 s, which took 3.6% of the loop | They stop at the first input above a gap |

With `-DfailedPercent=50`, these together lowered the loop's time for a transfer from 21.0 and 25.9 µs to 18.3 and 21.5 µs, in the two warm rounds of one run each. The cold round was worse, 28.6 against 25.3 µs.
The benchmark has few retries and no delay before a return, so it lacks most of what they remove.

## On two lanes of real machines

One later run had all these changes, and those that made returns cheaper. At 14,000 to 17,000 transfers a second, the primaries' loops were 14 to 26% busy, with 24% on a host that withheld 47%. A watchtower's loop was 19 to 31% busy with
35,000 to 41,000 spends a second. After its site had been paused for 60 s, a primary applied about 40,000 certificates and reversals a second with its loop 66 to 81% busy, and its receipts took under a second on average.
The samples end about 30 s later, while its lane's outboxes still held 3,300 entries each, so they do not show the end of that backlog.

## What stands in the way

- A failed tap still costs the loop several times as much as an accepted one.
- Each guarantor node audits about 250 locks a second, which is 60,000 lookups a second for 240 nodes at any rate of payments.
- The disks grow by 650 B for a transfer in the first run above: 231 B of log and 94 B of history, on each of two nodes. The target is 500 B. Storing the signers as a bitmap, the voters once for a bundle and half of each
  spend ID would save about 75 B (calculated). Only a log that refers to the lock table for owners and lock IDs [reaches it](../decisions/compact-bundles.md#the-disk-target-is-missed), and every reader of the log would have to change.
