# Returning failed taps in bulk

## Problem

A lost site leaves 900,000 to 1.6 million failed taps for each ledger partition. They must return within 60 s, beside 15,000 new taps a second in each lane. That is 15,000 to 27,000 reversals a second, and as many returns.
Five mechanisms limited the rate, and [an outage of the quorum](../bugs/late-returns-after-a-quorum-outage.md) made most taps late even on an idle network.

## The least cost

Only k guarantors can show that no other spend has the coins. So a failed tap needs one vote of each, and costs them as much as a payment: the backlog needs two to three times the guarantors' peak for 60 s, unless terminals send fewer taps.

| Role | Needed for a failed tap | Before | Now |
|---|---|---|---|
| Gateway | One verification of the owner's signature, one of the lock's proof, and a share of a round | Also a signature, and a second verification of the owner's | The second verification stays, because it yields the hint that saves each guarantor 3 µs |
| Ledger's workers | One verification | Three | One, and a second if the cache has lost the spend |
| Ledger's loop | Two decisions, about 16 µs by the cost of a payment | 38 µs with a full list and 11% fresh taps | Not lower with a full list. What it saves depends on the list's size |
| Bytes to the ledger | The signed spend twice | A returned certificate had 325 B at 36-of-60 | 199 B |

A primary with three cores made 55,000 decisions a second on real machines. Beside 15,000 payments, that bounds a partition at 1.2 million failed taps in 60 s. **So the upper end of the range still needs more partitions or cores.**

## What limited the rate

| Cause | Evidence | Change |
|---|---|---|
| Noise kept the spare rate at its minimum. It fell whenever payments queued for 20 ms, and any gateway's report of congestion reset it | With 1,000 taps a second on five cores, it stayed near 20 a second for 25 s while 70,000 spends waited. Returns began only when they were overdue | A congestion pauses returns, and the rate decays in 0.5 s. It grows up to 45 ms of delay, and starts from an eighth of the accepted rate. A gateway with 100 payments a second follows only its own delay, and reports reach only the own lane |
| Spare capacity returned at most a fifteenth of the backlog in a second | 5,000 voided spends a second at each gateway would settle at a list that is 86% full (calculated) | The rate of voiding, plus a fifth of the backlog |
| Five pages of the list a second | 7,680 a second for a group | Deleted, with the rule that the list's spends exclude those in memory. One budget covers both |
| A batch of reversals waited for the amounts of its refunded taps, 64 at a time and in sequence | On real machines, a gateway held 7,900 open reversals while receipts took 0.2 s, and its idle lane decided 11,000 a second | The receipt ends the batch. Eight queries run at once, and the ledger has a separate queue for proofs |
| Returns had half of the reversals' window at a saturated ledger | Reasoned | Both have 8,192. That of returns counts inputs, which bounds the ledger's signatures and read sets |
| [A pause stopped all queries](../bugs/pause-stopped-the-ledgers-queries.md) | A profile on real machines | |

Four limits remain: the rate, the window of a partition, the probes of a full list, and the retries of refused spends.

**The age of a backlog.** One refused reversal made all returns overdue for 35 s. Now the duration of the refusals, or of an outage of the ledger, adds to the age. A brief fault thus displaces no payments, and a lost site leaves returns 8 s.

**Displacing payments.** Overdue rounds could take 1 s at any rate. A tap that this fails needs a return too, so returns now displace at most three payments' worth for each that arrives, which is three quarters of the capacity.

## Measurements

One operator, three gateways, one ledger partition and the driver shared five cores of a busy machine, with batches of 30 s. The driver handed over a backlog of reversals as fast as the gateways took it, beside 1,000 fresh taps a second.
Each row is one run, and the rows have different backlogs, so they do not rank the versions by time.

| Version | Backlog | Seconds | Fresh taps in time | Refused reversals |
|---|---|---|---|---|
| Before | 399,000 | 43 | 0.892 | 114,000 |
| With the limit on displacing, and the old rule for spare capacity | 399,000 | 57 | 0.992 | 462,000 |
| With the new rule for spare capacity, and fewer signatures | 294,000 | 45 | 0.998 | 25,000 |
| With a fifth of the backlog in a second, after a pause of the ledger for 40 s | 595,000 | 69 | 0.976 | 409,000 |
| With the queries of amounts; 30% of the taps had settled | 294,000 | 36, and 98% after 29 | 1.000 | 9,000 |

**On cores that everything shares, a backlog now returns more slowly, and fails far fewer fresh taps.** The fourth run used about 80% of the cores.

| Change | Own gain |
|---|---|
| One signature for a batch of reversals | One signing less at the gateway. The ledger's verification of operations fell from 1.54 to 1.35 samples for 1,000 taps, in one profile each |
| The cache of verified spends, then half of its present size and with a full list | Its verification of certificates fell from 1.12 to 0.75 |
| Compact bundles at 36-of-60, in rounds of 256 | Decoding, verifying the roots and preparing the log record took 15.5 µs for a certificate, and now 11.4, in a microbenchmark with one tree |

The other changes were not measured separately. None of this has been compared in alternating runs.

## Wrong guesses

- I expected the old bundle format to cost the ledger tens of microseconds for each return. It cost four.
- I expected the reversal's own signature to cost the ledger as much as the owner's. Signatures of one key are much cheaper in a batch.
- A first version ran all queries of amounts at once, and kept the batch open for them. Up to 384 queries of a group could then expire in the ledger's queue, together with the proofs behind them (calculated).

## Not built

| Option | Why not |
|---|---|
| Hold reversals back until their returns can start | A short list is cheaper for the ledger. But the gateway would no longer see the backlog whose deadline it has to meet |
| Answer a refunded tap without its amounts | `TerminalObserver` passes them to programs |
| Rounds of more than 256 spends | Fewer packets, but each round delays the payments behind it at every guarantor |

## Costs

- The ledger has a cache of 8 MiB, and one more reading thread.
- The shared signature needs rules version 6. Until then, a gateway signs each reversal.
- With batches of 1.5 s and 12 s at three times the capacity, returns began earlier. In one run each, goodput fell from 1,214 to 771 a second, and the recovery took 6 s instead of 3.
- On a lightly loaded network with noisy hosts, only 400 returns a second for each gateway are certain, or three for each tap.
