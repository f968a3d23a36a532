# A second client from the protocol pages

## Problem

The protocol pages claimed to be enough to write a client, and only the Java code that they describe had tested that. The
TypeScript SDK was built from the pages, and shares no code with the Java one.

## What the pages lacked

Every documented byte layout that the SDK uses was right: the shared vectors, the 33 signature edge cases and the cluster tests passed on their
first run. The gaps were in what surrounds the bytes. All are now filled.

| Gap | How it was answered |
|---|---|
| The index promised `network.json` in the transport page, which had no such section | Read from a running cluster |
| Three pages referred to "the routing", and none defined it | The formula was added. A guess from "contiguous ranges" turned out to be the same formula |
| No encoding of the invoice, so wallets and terminals of two SDKs could not meet | The encoding was added |
| Which partition takes an issue, a funding or a reclaim | Experiment with three partitions |
| The steps from funding to a proof, a sensible fallback time, and whether an early reclaim freezes the lock | Experiment, and the Java SDK's manual |
| The `PaymentId` of a spend that no terminal asked for | Experiment: terminal 0 with a random nonce is accepted |
| "Reverse until the outcome is not a retryable refusal" drops a reversal when the API key has been replaced | Reasoning; the SDK keeps it after `unauthenticated` |
| "Never sign a second spend of a range that a gateway may have seen" contradicts a wallet that recovers unused ranges, as it cannot know | Reworded as the consequence |
| `Bundle` was called `CertificateBundle` in two pages, which also named the wrong page for the frames | Corrected |

## Decisions

**Signatures.** OpenSSL checks the cofactorless equation, so it cannot be the whole rule. `@noble/curves` with
`zip215: false` is the rule; its default is not. Both are used: after the key check, whatever OpenSSL accepts the rule accepts,
so only rejections go to the library. A valid signature takes 0.19 ms, and one that needs both 3.0 ms (shared machine).
The cost is that invalid input is 15 times as expensive as valid input.

**Storage.** Node.js has no file lock. Lock files with a staleness timeout let a paused process and its successor both
sign, so the store is LevelDB, which brings a kernel lock, atomic fsynced batches and compaction. An append-only log of our
own was not built. LevelDB's asynchronous writes are unordered, so a small queue orders them and commits them in groups.

**No key import.** A wallet that finds an unknown lock starts at offset 0. That is right only if the key has never signed
elsewhere, so the wallet generates its key and refuses a key file without its store.

**One payment per request.** A process makes 1,160 taps/s, wallet included. A terminal needs one a second, so requests are not batched.

**Installing from git.** `npm install 'git+URL#HEAD::path:sdk/typescript'` failed with npm 11.19: it reads the manifest from the
subdirectory, then drops the path from the resolved URL and looks for `package.json` at the root. The repository therefore has
a small root manifest that points into the SDK, and a unit test keeps its version and dependencies equal to the SDK's.

## Measured speed

One Node.js 20 process on a 32-core AMD EPYC that other jobs were using (load average 15), against a local 3-of-5 cluster
of one node per operator. After `npm ci`, run `node target/test/benchmark.js CLUSTER_DIRECTORY TERMINAL_API_KEY_FILE`.

| Operation | Median, ms | p99, ms |
|---|---|---|
| Sign | 0.07 | 0.16 |
| Verify a valid signature | 0.19 | 0.31 |
| Verify an invalid signature | 3.0 | 4.0 |
| Decode and verify a payment | 0.62 | 2.3 |
| Decode and verify a certificate of 3 votes | 0.84 | 2.5 |
| Decode and verify evidence | 0.62 | 2.0 |
| `wallet.pay`, with its fsync | 1.0 | 2.5 |
| Whole tap, one at a time | 8.3 | 11 |
| Whole tap, 64 at a time (1,160 taps/s) | 55 | 72 |

These figures do not include the fsync of `state.seal`, about 0.5 ms: one per `wallet.pay` and two per `submit`.
