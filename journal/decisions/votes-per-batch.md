# Collecting votes at a cost per batch

## Problem

A round kept one tally for each spend, and did its work once for each spend and operator: a `Vote` object, a decision, an update of the known locks. It
verified each root on the event loop as it arrived. On real machines at 36-of-60, root verification alone was 44% of a loop that was 85% busy.

## Changes

1. **Tallies of equal spends.** One tally stands for all spends that have had the same answers, as a bit set. It is split where an operator's shard ends or
   where it refuses some of them. The rule that decides a tally is unchanged. Certificates share one `SignedTree`, and the known locks are updated once, after the last answer.
2. **Verification on demand.** Votes count as unverified until they could complete a quorum, or until a refusal or a further request depends on them. They are then
   verified together, on a worker if there are eight or more.
3. **One signature batch** for those roots. The guess was that the keys' tables make single verifications cheaper, at 13 µs. With 60 tables of 140 kB they miss the cache:
   27 µs here, and 52 µs on the test machines.
4. **Compact entries** that omit the lock ID and the second copy of the owner.

## Result

`VoteRoundBenchmark K N BATCH SHARDS` runs a receiver without sockets, and gives thread CPU time per transfer in µs. The machine was a Zen 3 VM whose other
cores were busy, and the variants ran side by side. Each figure is the median of the last three passes of one run. Runs at other times differed by up to 1.7 times, so compare only within a row.

| Committee, batch, shards | Before: loop, workers | With 1, 2 and 4 | With 3 too |
|---|---|---|---|
| 5-of-7, 150, 1 | 2.8, 13.0 | 2.4, 13.8 | |
| 5-of-7, 150, 1, second run | 4.4, 14.6 | 4.5, 13.4 | 3.2, 11.3 |
| 36-of-60, 100, 1 | 18.7, 14.8 | 4.4, 24.5 | |
| 36-of-60, 100, 1, second run | 22.8, 13.3 | 7.7, 30.4 | 6.2, 19.8 |
| 36-of-60, 100, 3 | 43.6, 10.8 | 12.4, 45.7 | 12.3, 32.1 |

At 36-of-60 the loop has about a quarter of its former work. Most of that moved to the workers: the sum fell by 28% with one shard and 18% with three. At 5-of-7 nothing
changed beyond the noise, since five roots are still verified on the loop. The benchmark's own clock readings were a fifth of the loop's remaining time at 36-of-60.

The shards that a batch spans multiply the roots, which is one reason for [lanes](../../docs/lanes.md). What remains on the loop is flat: the three surplus roots, the tree, the
lookup of each lock and the watchtowers' bundle.

| Request bytes per transfer, one input | Before | After |
|---|---|---|
| 5-of-7, operators know the lock | 1,660 | 1,320 |
| 36-of-60, operators know the lock | 12,975 | 10,323 |
| 36-of-60, with the proof | 13,092 | 13,092 |

So the gain of 20% applies only to locks that have paid through this gateway before. With 40 million wallets, many have not.

## Not built

| Option | Calculated gain | Why not |
|---|---|---|
| A table of payees in each request | 2% with 14,000 merchants and batches of 100 | Too small |
| One hint of 32 bytes, the sum of both x coordinates. Their squares follow from the points, so a batched inversion recovers both | 32 of 264 bytes | Each of 39 guarantors pays field multiplications for what one gateway saves in TLS. By estimate those are equal |
| No hints | 64 bytes | They save each guarantor a third of a verification |
| Half-aggregated signatures | 32 bytes for each signature | An invalid one cannot be located, and the acceptance rule would change |
| One request for all operators, with a proof unless all know the lock | A copy of 30 kB for each operator | After any change of a wide quorum, almost every proof would be sent to all |

## The feature level

The level belongs to a node and not to its operator, because only the called node has to decode the request. The compact entries are new tags of the old method, so the
monitors and dishonest operators of the tests see both forms.

## Tests

`VoteRoundDifferentialTest` compares each payment's result with a plain count of its own answers, with different shards at each operator. Two mutants were applied by hand, and both failed
it: one counts a large group of roots without their results, and one forgets the failures when it splits a tally.
