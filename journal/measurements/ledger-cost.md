# What a transfer costs the ledger and the watchtowers

## Problem

At 30,000 transfers a second on one machine, the ledger took 50 to 63 µs for each and the two watchtowers 15. A profile of e4772f87, taken partly in an overload, showed the prefetch at 13.5% of the primaries,
lock proofs at 6.4% plus their reads, the garbage collector at 16%, and `VoteIndex.findMatches` and `add` at 40% of the watchtowers.

## Changes

The later shares come from one run of 3-of-3 at 8,000/s, so they show where the time goes and are no side-by-side comparison.

| Change | Cause | Share before | Share after |
|---|---|---|---|
| The prefetch examines only certificates that do not simply append to their locks | It examined each one up to three times. For a lock that paid twice in a bundle it read the whole leaf, up to 16 blobs, and that miss repeated the whole group | 13.5% of a primary | 7%, half of it cache misses that the settlement would have anyway |
| A lock remembers the highest offset that has an annotation | After a lock's first failed tap, every later spend of it was looked up in RocksDB | Part of the above, and 1.4% on the reading thread | No lookup |
| Only the commands that missed are prefetched again | | 2.2% of the 7% | Not measured |
| A proof reads one leaf of its page | It read and decoded 1,024 leaves, and a cache kept them long enough to be promoted. In an overload at 36-of-60 these reads were 10% of a primary and the collector 31% | 4% on the loop, 4% reading | Not measured |
| Ascending intervals join a list, and a query above the highest end reads no node | Each input walked a treap in each generation | 40% of a watchtower | 13% |
| Guarantors' lookups have their own queue | Connections take turns, so 240 guarantors preceded each query of a gateway | | Not measured |
| At most two groups of bundles are verified at a time | A backlog took every core of a shared machine | | Not measured. `LedgerOverloadTest` shows the bound |

`LedgerBenchmark` shows no gain from these at 5-of-7: 28.2 µs before, 30.3 and 26.7 after. It has no failed tap, and its one busy lock stays in memory, so it lacks what they remove.

## Tried or weighed, and not kept

- **Groups of 150 ms instead of 50.** In three pairs of `LedgerBenchmark` runs, a transfer took 27.8 against 30.6 µs, 27.6 against 30.3, and 23.4 against 26.7. But the median receipt took 110 to 120 ms instead of 45 to 49, and a
  wallet waits for that receipt before it can pay with a transfer. The gain is about 1% of the servers' CPU.
- **Passing the gateway's signature hints to the ledger** would save its square roots, 10% of a primary or 4.6 µs. It would add 64 B, a third, to each certificate in the outbox, which is on the payment path.
- **Snapshots and batch boundaries** were left as they are. A snapshot is already written at 50 MB/s on one thread, and I did not measure their effect on taps.

## What stands in the way

In the run at 8,000/s the ledger still took 58 µs, and the watchtower 8.6. Of a primary's time, 33% verifies the owners' signatures and the roots, 10% applies certificates, and 4% builds the payment index. Most of the rest is sockets, fsyncs and wake-ups,
which are paid for each bundle and each group. The owner's signature must be verified, so about 12 µs is the floor with this Ed25519 code on Zen 3.

Releases are far more expensive than certificates at 36-of-60. Each has up to 60 statements to verify, and they share a gateway's backlog with its certificates. A watchtower compares each statement with all earlier ones of the range, which was a quarter of its CPU when releases were repeated in a loop.
