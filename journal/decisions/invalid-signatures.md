# Finding the invalid signatures of a batch

## Problem

Anonymous callers share a guarantor's batches. A [failed batch](batch-verification.md) was halved until 12 signatures remained, and
those went to two libraries in turn. With 1% of forgeries a signature cost three to four times as much, and with 5% more than without
batching. A wrong hint also sent its signature to single verification.

## Options

The unit is one vector point operation per signature, about 0.2 us with 8 lanes. A valid batch of 256 takes 10. The counts are
calculated for 1% of forgeries; only the last three rows were built.

| Option | Operations | Remark |
|---|---|---|
| Halving, with the second half's sum by subtraction, and lane-parallel leaves | 34 to 40 | Each equation repeats 256 doublings, and the worst case grows with the depth |
| A second sum weighted by index, in chunks of 32 | 25 to 33 | It locates one forgery; two need another method |
| One signature per lane after a failure | 10 + 58 | |
| First a group of 8 per lane (Straus), then one per lane for the failed groups | 10 + 25 | The lanes share the doublings and still give 8 separate results |
| The same, skipping the whole batch's equation while most recent batches fail | 25 | Chosen |

The chosen method is the first design of batch verification, which the bucket method had replaced. All stages reuse the decoded
points, challenges and weights. The groups depend only on positions, so reusing the weights costs a factor of 3 on 2^-128.

Each step alone, with hints and 1% of forgeries in batches of 256: halving 26.1 us, one per lane 19.3, groups first 11.9, with
skipping 9.1. In batches of 32, skipping lost 0.4 us. When all signatures are invalid, the groups are wasted, at about a tenth more than
without them.

## Result

Microseconds per signature in batches of 256 without hints, measured as in [the cost of signatures](signature-cost.md). One valid
signature alone takes 37 to 41.

| Invalid signatures | 0 | 1 | 1% | 13 | 48 | 256 |
|---|---|---|---|---|---|---|
| AVX-512, before | 7.1 | 18 | 24 | 60 | 102 | 184 |
| AVX-512, after | 5.9 | 10 | 11 | 18 | 25 | 28 |
| AVX2, before | 9.9 | 23 | 30 | 68 | 109 | 191 |
| AVX2, after | 9.2 | 15 | 16 | 27 | 39 | 44 |

The column for one invalid signature has one in every batch. A rare one also pays for the failed equation of its batch, 3 to 4 us more.

## One acceptance rule

The vector code used to prove validity only; now it also rejects. `SignatureRuleTest` therefore compares every result of mixed batches
with the rule. A bucket sum that wrongly fails would stay hidden behind the next stage, so `EquationsTest` tests each sum alone.
A wrong hint now costs its vector one square root.
