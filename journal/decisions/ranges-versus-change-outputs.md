# Ranges versus change outputs

## Problem

A wallet must be able to pay again before its last payment has settled. At the customer's peak, 40 million wallets make
120,000 payments a second, one per wallet every 333 s, and confirmation takes 600 s. If a wallet's payments are a Poisson
process, 1 - e^(-600/333) = 83% of them follow one that is unconfirmed, and a busy wallet has hundreds in flight.

## Options

This decision was made by analysis. Only ranges were built; the other two columns are calculated, not measured.

| | Change outputs | Sequence numbers | Ranges of a lock |
|---|---|---|---|
| What the receiver verifies | The spend and every unconfirmed ancestor: 1.8 on average at peak, 499 for the last of 500 payments | The spend; guarantors must have seen the previous certificate | The spend and one lock proof |
| Round trips | 1, plus relaying ancestors | 2 (vote, then confirm), or the previous certificate rides along | 1 |
| A guarantor that missed spends | Replays the chain | Replays the sequence | Nothing to replay |
| A 2/2/1 race | Freezes the whole balance, since the change is in the raced spend | Freezes the account | Strands the raced range |
| A tap that times out | The wallet does not know whether its change exists, so it cannot pay | It must finish that spend first | The next tap takes the next range |
| Guarantor state | One record per transfer until expiry: 3 * 10^11 in 30 days | One per account | One bounded record per live lock |
| Merging two replicas | Set union | Maximum, but the pending spend can differ | Set union |
| Ledger order | Ancestors first | In sequence | Any |

At 36 us per verification, ancestors alone would add at least 65 us at each verifier, and the whole budget is 267 us.

## Decision

Ranges. The timed-out tap decides it: with either alternative, an honest shopper whose tap fails at one gate cannot pay at
the next until the first spend is resolved.

## What it costs

- Received money is spendable only once the ledger confirms the new lock. Change outputs would allow it at once.
- Conflict detection is interval overlap, not key lookup, and a guarantor must bound the gaps that it remembers.
- A range that was signed but not settled is unusable until its reversal settles or the lock falls back.
- All of a wallet's payments from one lock are linkable.
