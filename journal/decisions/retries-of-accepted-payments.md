# Retries of accepted payments

## Problem

A retry collects votes again, so it is refused once the guarantors have coalesced the spend, its lock is near the fallback time,
convictions or a floor rule a quorum out, or the merchant has replaced its key. Only HTTP asked the ledger, for two of these
refusals, with one call for each payment and without verifying the signature of an expired one.

## Options

| Option | Why not |
|---|---|
| Answer from the group's table of payment IDs | It holds 500,000 payments of one group, and knows neither whether the write succeeded nor another group's reversals |
| Ask the ledger before the votes | Puts the ledger on the payment path |
| **Ask the ledger after those refusals** | Chosen |

Lookups are batched, with two calls in flight and 1,024 lookups for each ledger partition, shared fairly between merchants. They hold
no admission capacity, so a silent ledger does not turn races into overload. A lookup waits for half of the time that its request has
left. The signature is verified only when the ledger holds the payment.

## Claims

A claim is accepted again if it has priority, which only a gateway's submission gives, or if the group remembers it. Accepting every
claim would let a cheater file its double spend itself and then show it at a terminal.

## Limits

Without the ledger's answer, a spend that the group remembers is `PENDING`, and any other keeps its refusal. Answering `PENDING` to all
would make every race look like an outage. A ledger partition of the first release reports no priority.

## A refusal needs a reason to be final

Keeping the refusal was a wrong answer: after its group's restart during a ledger stall, a paid payment got a final `conflict`. A coalesced record refuses without naming a spend,
and a race names its rival. So more than n-k names make the refusal final, and anything else is `PENDING` without the ledger. The cost is that a new payment with an expired
lock is `PENDING` too while the ledger is down.
