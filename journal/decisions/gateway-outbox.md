# The gateway's outbox

## Problem

An accepted payment must survive the loss of any one gateway disk, the ledger may be down for a day, and a transfer may
write about 2 kB to disk in all roles together.

## Options

| Option | Disk writes per certificate | Why not |
|---|---|---|
| A consensus log per group | 3 | Needs a leader and an election pause. Nothing here needs an order: the ledger takes certificates in any order, any number of times |
| Send to both peers, accept at the first answer | 3 | A third more writes, messages and fsyncs for every payment, to save 25 ms in the rare case of a stalled peer |
| **Send to one peer, and to the other after 25 ms or a failure** | 2 | Chosen |
| Count the ledger's receipt as the second copy | 1 | Puts the ledger on the payment path |

These were reasoned, not measured. Any two durable copies count, so a slow local disk is hedged in the same way.

## Releasing copies

The first idea was a watermark: "everything below sequence s has a receipt". One slow ledger partition would hold back
all releases. Explicit release messages need retries and leak a copy that arrives after its release. The heartbeat
therefore lists the lowest 4,096 unfinished sequences and a limit. It carries no history, so losing, repeating or
reordering it only delays a release.

Records are keyed by a random incarnation, not by node. A restarted gateway treats its own old records like those of a
silent peer, so recovery and takeover are one code path. The cost is that both it and the peer submit them, which the
ledger deduplicates. A checkpoint every 200 ms keeps that to the unfinished records; without it a restart would resubmit
a whole log segment.

## What the terminal hears

Once a certificate is in the log it cannot be withdrawn. If its replication or the final time check then fails, neither
"refused" nor "timed out" is true, because the spend will be settled. That case has its own outcome, `PENDING`, and the
terminal reverses it like any other failure.

## Completions have their own log

A reversed spend that met a race and a dead operator may stay undecidable for long. In one log it would
keep every later certificate on disk. It lives in a second outbox, and each attempt that changes something rewrites the
remainder at the tail. The first version retried such a spend until its lock expired. But races during
one operator's outage would then fill that outbox and block every honest reversal, so it is given up after nine minutes.

## Evidence

`OutboxFaultTest` crashes a gateway after every simulator event of a payment and of a reversal, in four ways (kill, power
loss, destroyed disk, power loss of all three), and compares the final ledger balances with what the terminal saw. 300
seeds of random crashes, pauses, partitions and message faults passed (`-Dsignonce.gateway.seeds=300`). It found one
defect: segments released just before a crash stayed on disk until the next payment.

## An overloaded ledger

One receipt used to reopen the whole window of 256 calls, and overload counted as a stall, so the peers submitted the same entries too. In
the simulation, whose ledger takes 40 submissions a second, gateways sent about 50 refused calls per accepted one and starved reversals.
A smaller window alone would still need 15 s for 600 bundles. The window now halves on overload, and waiting entries are merged into
submissions of up to 64 KiB while it is reduced. Without overload nothing is decoded again.
