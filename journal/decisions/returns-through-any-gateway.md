# Returning a voided tap through any gateway

## Problem

Release 0.4.0 stored a voided spend in a second outbox of the group that had answered its reversal.

- With two gateways of that group killed, nothing returned in 45 batches, although another group was healthy. The survivor started no round, because it had no peer to store a certificate. A dead group had the same effect.
- A half-full outbox gave up contested reversals.
- The ledger looked for a released tap among a bounded number of its lock's voided taps, so some got no `returned` event. The same event told a payee that had invented a spend that its coins were released.
- Returns got one slot for 32 payments in any overload, however long. At 50,000 taps/s, 172,323 of 230,426 failed taps returned late.

Each earlier fix had added a case: takeover by peers, copies after a stall, forwarding to other groups, deferral and abandonment.

## Options

| Option | Result |
|---|---|
| Replicate the completion to another group before the answer | A group could no longer work alone. Reasoned |
| Answer `voided` only after the return's receipt, so that the terminal's log is the queue | Safe in a model with one coin at 3-of-4, but a crash leaves contested coins to their wallet, and terminals hold every failed tap through an outage of the guarantors. Not built |
| **The ledger lists voided spends, and gateways take them** | Chosen. It needs the owner's signature on the ledger, which also closes the probe and makes the event exact |

The gateway now stores nothing about a reversal. It submits the certificate of a return directly, because the list repeats a lost one.

Finality never rested on the record of reversals that a group replicated. It follows from k marks and the 400 ms limit on the age of votes. What is lost is an early refusal: a payment that is in flight at a
*peer* when the reversal arrives may now be accepted, as it always could in another group. The ledger's decision stands either way.

## Who does which work

The answering gateway runs the first round unasked, because it has the lock proofs and an HTTP caller needs the marks. The ledger hands the spend out only after 1.2 s. With six gateways, 300 reversals cost each
operator at most 300 votes. After an outage, a spend whose caller awaits finality can cost two rounds: 1,915 votes for 1,000 spends.

The [lanes by obstacle](reversal-state-machine.md#which-retries-may-wait-for-one-another) moved to the ledger. Three first versions failed in virtual time:

| First version | Failure | Now |
|---|---|---|
| Probes had leases | Six gateways without a route to the guarantors held all of them. Three healthy ones returned 3 of 5 taps in 15 s | A probe has no lease, and a gateway without a quorum takes none |
| A held spend moved between two lanes in each attempt | Each move reset the timers: 591 rounds in 100 s | A held spend stays in its lane |
| Each gateway judged congestion alone | Idle gateways filled the guarantors' queue. Goodput at three times the capacity fell from over 1,440 to 992 of 1,600 | The ledger relays congestion, and an idle gateway takes nothing until a return is overdue |

## The share in an overload

`gates.json` with 70 s of warm-up, on 32 otherwise idle cores. Load A is 10 s at 30,000/s and 40 s at 50,000/s. Load B is 40 s at 50,000/s, with a warm-up to that rate. Each row is one run, so small differences are noise.
The rows from "Window" on also include the homes of payment IDs, which cost goodput. *Wait* is the most batches of 1.5 s from a reversal to its return.

| Version | Load | Failed taps | Late | Wait | Goodput at 50,000/s |
|---|---|---|---|---|---|
| 0.4.0 | A | 230,426 | 172,323 | 18 | 29,169 |
| Duration: the share doubles once a backlog has lasted 6 s | A | 214,117 | 0 | 17 | 33,424 |
| The same | B | 400,550 | 0 | 28 | 31,476 |
| Window: its slots no longer cover the calls to the ledger | A | 254,536 | 35 | 5 | 26,697 |
| The same | B | 395,541 | 151 | 9 | 26,030 |
| Voiding: each batch takes a tenth of the queue | B | 486,278 | 2,478 | 21 | 25,678 |
| **Age: the share follows the oldest due spend, overdue ones go first, and a slow ledger delays no poll** | A | 225,503 | 0 | 8 | 18,515 |
| The same | B | 430,465 | 0 | 7 | 18,052 |

**Wrong guess: no violation means that the money was on time.** The checker counts only batches whose seals the generator saw at regular intervals. The runs with no violation had waits of 17 and 28 batches, so most batches of those overloads cannot have counted.

The late taps of "Window" that the report names reached the ledger late, and then returned within a batch. The likely cause is that their requests timed out in the gateway's queue, after which terminals back off. "Voiding" moved that
backlog to the ledger.

A share that follows the *duration* of a backlog is at its maximum when the overload ends. In `TerminalFleet`, success in the fourth second after 10 s at three times the capacity was 0.75 to 1.0 over six seeds, and 0.975 to 1.0 in 0.4.0.
Following the *age* of the oldest due spend gave 1.0 in five seeds and 0.89 in one.

Two higher limits failed `GatewayOverloadTest`, where the guarantors are the bottleneck. With a whole window of payments, none of 200 payments succeeded at half the capacity after the overload. With three quarters of the payments in flight,
159 did, because that number grows with the latency that the returns cause.

The last version meets the deadline, and payments pay for it: goodput in the overload is about 18,000/s, where 0.4.0 kept 29,000/s and returned most failed taps late. The rows do not separate the parts of that
version, and the loss was not profiled. Returns cost more than payments, and votes for returns do not yet travel in the payments' batches.

These runs and the six seeds had a grace period of 5 s. It is now 5.5 s, because 5 s gave a goodput of 1,435 in `GatewayOverloadTest`, which requires over 1,440.

## Stranded or late

After a collapse, 0.4.0 left failed taps unreturned at the end of a run. That collapse was not repeated. In load A it returned all of its 230,426, and needed about 34 more batches for that, so the backlog was only late there. A gateway of 0.4.0 gave up only contested
reversals. Now no spend leaves the list while it has an open coin before its fallback time, which `VoidedSpendListTest` compares with a model.

## What remains

- The share has a limit, and a return costs more than a payment. Terminals that ignore the advice can fail more taps than it returns.
- A tap that a gateway of 0.4.0 reverses and releases during the upgrade gets no event unless an operator names it, because the bounded search is deleted.
