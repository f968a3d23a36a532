# The wallet's side of instant funds and releases

## Problem

The ledger [attests new locks at once](instant-respending.md) and releases coins whose votes split. The Java wallet still polled once per batch, timed its
recovery in ledger time, which moves in steps of 30 s, and spent overdue coins to itself. For each transfer it read the registry and, with a request ID, logged its whole state.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| When to lock returns | At once; merging bounds the locks | When the wallet runs short: it learns that at a gate, where it may be offline |
| When coins are overdue | 7 s on the monotonic clock. After a restart, 7 s from the start, or that plus one batch of ledger time | Ledger time is too coarse, and the wall clock steps |
| A merge that gets no certificate | Void it when it is overdue, then release it | Waiting for a refusal: with silent operators and split votes, none comes |
| Rounds of maintenance | Only ledger reads and operations are serialized | One round at a time: a pending transfer takes 12 s, and incoming funds would wait for it |
| Offsets of a received lock | Ask the guarantors, and stop when k report 0 | The usual second for slow members is half of the 2 s target |
| Request IDs | The payment ID is derived from it, so the spend's own record covers it; the history answers repetitions | A table of 256 in the checkpoint remembers 0.13 s at 2,000 transfers/s |
| A repeated `send` without an ID | It resumes a pending result for an hour | Resuming for ever would swallow next month's equal transfer |
| An outdated copy of a terminal's log | The eight payment IDs after an acceptance are derived from it, and the copy looks them up | A sequence number needs a new ledger index. The chosen way misses a restart or another acceptance between the two taps |

`RecoveryPlanner` is a pure function, so that `sdk/recovery-cases.json` can drive both SDKs.

## Limits

A lock inside the accept margin can neither pay nor be released, so a wallet that comes online then waits for the fallback time and one confirmation.
A range is not split after `held`, so coins behind 32 held records of one unknown range wait for those.

## Measurement

`./signonce test -Dtest=ProviderBenchmark`, one run on 8 shared cores, at 5-of-7 with two mirrored partitions and depth 20: a cold payout to 1,000 wallets
took 1.6 s. Three lists of 20,000 transfers from one key ran at 2,556, 5,726 and 6,283 a second, and all were accepted.
