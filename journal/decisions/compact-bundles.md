# Compact bundles

## Problem

A certificate held one object for each vote, and a bundle repeated its tree for each signer. So the gateway, the ledger and each watchtower handled 36 votes for a transfer at 36-of-60,
although all 36 operators had signed one tree. The ledger deflated such bundles to hide the repetition, which took 9% of a primary's CPU at full size, and inflated them again for the mirror's index and the payment index.
Its disks grew by 909 B for each transfer on 55 machines, mirrors included. The target was 500 B.

## Decision

- In memory, a certificate's votes are leaves of shared `SignedTree`s. Finding its voters, verifying and encoding it take time for each tree, not for each vote. This holds for both encodings.
- Version 2 of the bundle stores a tree once, with a list of its signers. A complete subtree of consecutive spends is one node, so a whole tree takes 4 bytes.
- The ledger's command stores a set of voters once for adjacent certificates. For 60 members it took up to 9 bytes in each.
- A root that several `SignedTree`s hold is stored once. A race or a different shard boundary splits a batch's certificates into such groups, and would otherwise repeat every signature.

The signers are indexes into a table of keys in the bundle, not a bitmap over the committee. A bitmap would save 33 bytes for each signer, which is 12 B for a transfer in a bundle of 100 at 36-of-60.
But then no bundle could be decoded without the registry, and outboxes, relays and watchtowers read bundles of committees that they may not know yet.

| Receiver | Gets version 2 |
|---|---|
| Outbox and ledger | Once the ledger runs rules version 5 and every gateway of the acquirer is upgraded, because a peer may take an entry over. Version 5 now also waits for the mirrors, which read the log |
| A watchtower | Once it has answered `get_feature_level`. Until then the sender expands each report for that watchtower alone |
| Clients, and evidence | Never |

## Measurements

`LedgerBenchmark DIRECTORY 1000000 15000 SECONDS 2` with `-DbundleSize=100 -DsettlementOnly=true -Dthreshold=K -DcommitteeSize=N`, on six cores of a shared Zen 3 machine. The runs alternated. CPU is that of
the primary and the mirror in the last round, without the garbage collector. The new side includes the [changes to the prefetch](../measurements/ledger-cost.md) and all others since e4772f87.

| For each transfer | e4772f87 | Now |
|---|---|---|
| 36-of-60, CPU, three runs | 43.1, 39.7 and 35.9 µs | 30.2, 32.2 and 30.6 µs |
| 36-of-60, log of one node | 220 to 222 B, deflated | 229 to 233 B |
| 5-of-7, CPU | 28.2 µs (one run) | 30.3 and 26.7 µs |
| 5-of-7, log of one node | 216 B | 200 to 202 B |
| History of one node | 80 B at 5-of-7, 86 B at 36-of-60 | The same |

I had expected the log to shrink at 36-of-60. It grew by 10 B: deflate had removed the repeated trees already, and also the benchmark's payment IDs, which are all zeros. Real ones have 16 random bytes.
What remains of k is 36 signatures for each bundle, about 4 µs and 35 B for a transfer in a bundle of 100.

## The disk target is missed

Both nodes together take 560 B for a transfer at 5-of-7 and 635 B at 36-of-60, in bundles of 100, and the primary's payment index 17 B more. A whole 3-of-3 network with 1.5 s batches and 1.12 inputs for each spend measured 691 B (one run). Most of the
909 B came from small bundles, which lanes enlarge.

A signed spend alone is 187 B and its history 80 B, so two copies exceed 500 B before any vote. These would go further, and were not built:

| Option | Saves in all (calculated) | Why not |
|---|---|---|
| Log a spend without its owner's key, and with half of its lock ID | 96 B | The mirror, the exports and the payment index read spends from the log without the lock table |
| Log no owner's signature after verifying it | 128 B | Nothing reads it again, but it is the only proof that the owner ordered the payment |
| Keep 16 bytes of the spend ID in the history | 32 B | A new history format, for a gain that does not reach the target |
