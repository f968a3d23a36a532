# The watchtower's index

## Problem

Each watchtower of a group sees every vote of its key range: 120,000 spends a second on the one-machine target. Verifying
the vote roots is affordable only while batches are large, and the two watchtowers should together cost under 2% of the 267 us
that a transfer may use. Three requirements pull against one another: memory is bounded, input is unverified, and
unverified input must never evict or mask a real vote.

## Options

| Design | Verdict |
|---|---|
| Ring buffer, oldest evicted when full | Rejected on paper: anyone who can send garbage pushes real votes out |
| One entry per spend ID | Rejected on paper: a forged vote that arrives first masks the real one |
| Per-lock chain with a running maximum of range ends | Constant time for left-to-right spending, but an owner who spends its last coin first makes every query walk the chain. A wallet with 10% of the traffic has 200,000 entries |
| Generations by time, a share of memory per source, a treap per lock | Chosen |

Entries stay at least 15 s. A source that has filled its share is refused, and can harm only itself. Because a generation is
dropped whole, the trees need no deletion and live in `long[]` chunks that the collector never traces.

A race (2/2/1) overlaps by design, a thousand times a second, and must not cost a decode and a verification. Each entry
therefore has a mask of its claimed voters, and only an overlap with a shared voter is examined. The mask comes from
`VoterScanner`, which walks the vote trees without hashing them.

Two details came from trying to break the design on paper:

- Comparing 64 bits of the spend ID to recognise a repeat would let an owner search for two conflicting spends with equal
  prefixes in 2^32 hashes. The fingerprint mixes all 256 bits with a secret salt.
- If a suspect spend were compared before its verification and added after it, two real conflicting votes could both be in
  verification and miss each other. The comparison and the insertion are one step after the verification.

## Numbers

CPU per spend on the event loop thread: 2.4 million spends in bundles of 200 with three votes each, a million locks, four
generations. Three runs on a shared 32-core machine with other work running.

| Step | us per spend |
|---|---|
| Decode the spends only | 0.33 to 0.38 |
| Decode the whole bundle, vote trees included (not done) | 1.39 to 1.65 |
| Whole ingest: spends, voter scan, query, insert | 1.15 to 1.78 |
| The same with one lock taking 10% of the spends | 1.04 to 1.24 |

The scan saves about 1.1 us per spend against a full decode. The index is charged 287 bytes per spend, so 20 s at 120,000/s
take 690 MB. TLS and framing are not included here.

## Limit

The first version dropped every vote after 15 to 20 s. But with the ledger stalled, two certificates 21 s
apart then gave no evidence although the index was nearly empty. Dropping by memory use alone would let one source shorten
another's retention, so each source now has its own generations and keeps them until it has used half of its share: about 2
million spends, which is 17 s at the peak and half an hour at 1,000/s. The figures above are from before this change. Beyond
that reach, conviction waits for the ledger. Keeping the bundles on disk would extend this, but would add 400 bytes
per transfer for two watchtowers to a disk budget of 2 kB.
