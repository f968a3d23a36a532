# Encoding votes: paths or pruned trees

## Problem

The disk of the 32-core machine wrote 255 MB/s (`dd`, 2 GB, one run). At 120,000 transfers/s that is 2.1 kB per transfer for
all roles together. A certificate is stored four times (two gateways, a ledger partition and its mirror).

## Options

Sizes for three votes from batches of 128, beside a signed spend of about 190 bytes:

| Encoding | Bytes of votes per certificate | Four copies at peak |
|---|---|---|
| Key, signature and path in each vote (calculated) | 3 * (33 + 64 + 7 * 32) = 963 | 553 MB/s |
| Each root once, a path in each vote (calculated) | 3 * 226 = 678 | 417 MB/s |
| Each root once with its tree, leaves pointing at the bundle's spends (built) | under 16 (`CertificateBundleTest`) | 99 MB/s |

Storing each root once is not enough: the paths are the bulk. When a bundle holds all the spends of a tree, every hash of
every path can be recomputed, and when it holds some, the pruned subtrees cost one hash each.

## Decision

Pruned trees, as the only encoding. A single certificate is a bundle of one, where the pruned tree is the path. Decoding
computes the root from the leaves, so membership needs no separate check and costs two hashes per vote instead of eight.

The encoding of a certificate is not unique (votes may be ordered or pruned differently). That is harmless, because a
certificate's identity is its `spendId`.
