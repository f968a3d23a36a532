# One state machine for a reversal

## Problem

A reversal's state was spread over two request limiters, a set of 32,768 queued spends, a finality tracker and the outbox. An audit on a
running cluster showed two effects.

- 60,000 reversals that were repeated until final overflowed that set. They became 204,673 outbox entries, and their money took 83 s instead of 8.
- With two of seven operators down, one conflict stops a completion, but only two made it "contested". 400 such spends shared the lane of honest retries,
  which was probed five times a second, so an honest tap waited 76 s.

Each request was also its own ledger call and outbox write, so 14,000 terminals cost 14,000 of each after an outage.

## Design

All requests for a spend join one `Reversal`. It holds the decoded payment only until it is stored, so 262,144 take an estimated 100 MB. A repetition is
answered from it, also for a minute after its end. An outbox entry is released with the last of its reversals, instead of being split and written again.

A finality check stores nothing if the ledger has the certificate. Its caller repeats the request, so the caller is the durable queue.

An entry that is inherited from another process answers no request, because it may have only one copy. A request for that spend stores its own, and the
inherited one ends without votes if the ledger has the certificate by then.

## Which retries may wait for one another

The rejected options were reasoned, not built.

| Option | Result |
|---|---|
| Fair shares for each owner or merchant | Owner keys are free, and a cheater uses honest merchants' gates |
| Backoff for each spend | Recovery takes as long as the outage did |
| Fewest attempts first | After a 3 s outage, the honest spend has more attempts than a cheater's large backlog |
| Any refusal makes a spend contested | One lying operator puts every honest spend into the cheater's lane |
| **One lane for each set of operators that answered** | Chosen. All spends of a lane need one of the same missing operators, so any of them is a valid probe, whoever owns it |

A lane ignores shards. Spends that wait for two shards of one operator share it, so the newest arrival is probed first.

`CompletionWindow` stays as it was, because [constants had failed](failed-taps.md#pacing-completions) in its place.

## Measurements

2,000 separate terminals at 2,500 taps/s without their throttle, 3-of-5, one node per operator, and all gateways paused for 5 s. One run each, on 12 cores
that other builds kept busy, so only the entry counts are comparable. Neither run had a violation.

| | Before | After |
|---|---|---|
| Reversals in the run | 61,220 | 18,484 |
| Peak of completion entries in the group, with copies | 29,573 | 1,206, for 10,580 reversals |
| Time from the first sample with entries until they were gone | 21 s | 2 s |

In virtual time, `ReversalBacklogTest` sends 1,000 requests of four reversals. They take fewer than 20 ledger submissions and fewer than 40 rounds of votes.
