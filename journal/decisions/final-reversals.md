# Final reversals at the gateway

## Problem

Only the process that took a reversal refused the spend, and only at admission. Another gateway, a restarted one, or the same one
with the payment in flight answered "accepted", and the merchant got nothing.

## Marks

The completion round already asks k guarantors, so it now sends the ledger's proof and they mark the spend. The proof is fetched
for each round and not stored. Outbox entries therefore keep their format, which peers of the earlier release must decode, and old
entries and anonymous completions need no second path. A spend that was settled before its reversal now costs a round too. It
had none before, but it is exactly the one whose resubmission is accepted.

## Votes that predate the marks

A repeated request joins a running attempt or takes its stored outcome. That is how `IN_PROGRESS` works. Such an attempt may hold
votes from before the marks, in a group that has not heard of the reversal.

| Option | Why not |
|---|---|
| Collect new votes for every repeated request | Doubles the votes when the system is slow, which is when requests repeat |
| Let only the same connection join | That connection can also send after the final answer |
| Tell every gateway before answering | One dead group would block all reversals |
| **Share votes for 400 ms, and answer 410 ms after the marks** | Chosen |

400 ms exceeds a gate's 300 ms timeout, so a gate's repeats always join. The argument needs only the rates of monotonic clocks.

## Who waits

Waiting takes about 0.7 s and needs a quorum. SDK terminals never resubmit, so they do not wait, and their reversals drain during an
outage of operators as before. A waiting request holds no slot of the reversal limit, and its repetitions add no outbox entry. Marks
are remembered for the repetition: with a backlog above the 2 s timeout, each attempt would otherwise miss its own round.

The unnamed binary method stays on by default (`require_named_reversals`). The released SDKs compare the payment ID before they
store an intent, and refusing them would charge shoppers for failed taps.

## Departure

Another option is to write a reversal to two of three gateways, so that it intersects each acceptance's write. That would need a new answer to
every replication, and it covers one group only. The marks cover all groups. In the group, reversals spread without any wait, as a
fallback for guarantors that cannot mark.
