# The cost of signatures and validation

## Problem

At 5-of-7 a payment is verified seven times and, in a benchmark, signed once with a cold key. The gateway also verifies five to seven
vote roots per batch, singly. Three faults came with that: native keys lengthened garbage collection pauses, a platform without
Corretto's library was silently over 15 times slower, and the vector code was still being compiled while a node took traffic.

## Method

On a shared AMD EPYC (Zen 5) virtual machine, thread CPU time varies by a factor of 1.7 with the neighboring hardware thread. The first
comparison of separate runs showed a gain of 30% that was really 15%. So all versions ran in one JVM, in separate class loaders, in
alternating samples of up to 1,024 operations. The table has the tenth percentile of 100 samples, with caches cooled by the other cases.

| Microseconds | Before | After | AVX2 before | AVX2 after |
|---|---|---|---|---|
| Batch of 16, without / with hints | 13.8 / 11.8 | 11.3 / 9.4 | 18.0 / 14.7 | 16.1 / 12.9 |
| 64 | 9.4 / 7.4 | 7.3 / 5.6 | 12.4 / 9.0 | 11.3 / 8.0 |
| 256 | 7.1 / 5.2 | 5.9 / 4.3 | 9.9 / 6.7 | 9.2 / 5.9 |
| 1,024 | 6.3 / 4.4 | 5.4 / 3.6 | 9.0 / 5.6 | 8.3 / 4.9 |
| One vote root | 38 | 20 | 36 | 21 |
| A signature of the load generator | 17.5 (8.9 with a cached key) | 3.8 | 16.0 | 4.7 |
| Lock ID and a proof of depth 18 | 3.8 | 3.7 | | |

Unchanged: decoding a payment with its spend ID 0.9, encoding it 0.5, a lock ID 0.3, a vote tree 0.4 per leaf.

## Roofline

A vector multiplication has 77 operations for the two multiplier pipes and 102 for the two adder pipes: 51 cycles, or about 14 ns.
It measures 22 ns, and 44 with a busy neighbor; the compiled code has a register move for every second fused multiply-add. A signature with
hints in a batch of 256 takes 74 multiplications: 1.0 us at the limit and 1.6 as compiled. The best measured figure is 3.2 us. Of a batch
of 128, 46% is multiplication, 17% field additions, 11% table loads, 6% SHA-512, and the rest scalars, sorting and conversions.
Two square roots add 66 multiplications. A Merkle node is two dependent SHA-256 blocks, at 0.14 us.

## What each change gained alone

| Change | Result |
|---|---|
| Windows of mixed widths, Booth digits, scalar products in one pass, fewer field additions, sign tests without reduction | 10 to 20% of a batch, with the next row; not measured separately. 1.4 kB allocated per signature instead of 2.4 |
| Table rows transposed in registers (8 lanes only) | 2 to 11%. The profile had suggested 20% |
| The doublings of a batch with one point's coordinates in four lanes | 12% at 16 signatures, 9% at 64, 3% at 1,024 |
| The bucket method also for 4 to 8 signatures, instead of one per lane | 30 to 23 us at 4 |
| A table of multiples for each frequent key | A vote root takes half. Its square root is about half of the rest |
| The load generator computes 64 commitments together, from independent random nonces | See the table. It also needs no cache of 65,536 native keys per thread |
| A Merkle path hashed in one buffer | 280 bytes allocated instead of 2,640. 10% slower on a quiet machine, 10 to 15% faster on a busy one |

| Failed or not built | Why |
|---|---|
| Elements aligned to 64 bytes | No gain: 226 against 223 ns per point addition |
| Separate methods for squaring and multiplication | No gain in speed or compile time |
| The multiplication as a loop over rows, for a smaller compilation unit | 220 to 530 ns, presumably because the vectors that cross iterations stay objects |
| Tables of longs, whose permutation indexes need no conversion | 0 to 6%, for a second vector type to compile |
| Consecutive nonces in the load generator: one addition per commitment | Not built: related nonces reveal the keys, and no real wallet signs so |
| A cache of upper Merkle nodes; SHA-256 in vector lanes | Not built: at most 3 us once per payment, and real locks lie in thousands of trees |

## Native keys

Corretto frees a key's native memory through a weak reference. A loop of single verifications and signatures with new keys had young
pauses of 44 to 68 ms. A public key is now destroyed after its verification, and a private key after each of its first 63 signatures:
1.2 to 1.9 ms, at the same CPU time.

## Without the native library

The fallback was the JDK's provider. It is now BouncyCastle, which was already a dependency and signs in constant time: a signature
takes 30 us instead of 582, a verification 81 instead of 588, and a vote root 23. Dropping Corretto altogether would double the cost
of a single verification and of signing, so it stays.

## Cold start

The guess was that the large multiplication method dominates. The optimizing compiler needs 0.45 s for it, and more in total for the
scalar code around it, which it compiled only once real traffic arrived. Loading Corretto and BouncyCastle takes another 1.1 to 1.6
CPU-seconds before any of this. One run with copies of both jars without signatures took 0.8.

The warm-up now calls the six methods that use the Vector API until they allocate nothing, which shows without a clock that they are
compiled. It then runs 16,000 signatures through every branch, invalid ones included. Medians of three cold starts, in batches of 128:

| | Before | After |
|---|---|---|
| Warm-up: wall time; CPU time | 0.7 s; 1.5 s | 1.0 s; 1.9 s |
| Microseconds per signature after the next 1,000; 5,000; 15,000 | 21; 17; 17 | 11; 9; 9 |
| The first batches with a forgery, us per signature | 49 | 15 |
| CPU time from JVM start through 56,000 signatures | 5.8 s | 5.0 s |

With `-XX:FreqInlineSize=60 -XX:InlineSmallCode=500 -XX:MaxInlineLevel=9` the last figure was 3.8 s in one run, and the code
was still vectorized.

## One key term for the ledger's proofs

With 40 million wallets most payments are a lock's first, so a batch holds as many lock proofs as owners' signatures, all of the ledger's key. Consecutive signatures of one key
now share the key's square root and its term, whose scalar is their sum. `SignatureBenchmark` ran three times for each version, with all versions sharing one core of a busy AVX2 machine:

| Microseconds | Before | Shared term | Also blended table rows |
|---|---|---|---|
| A first payment, in a batch of 128 | 17.3, 19.5, 20.5 | 11.8, 12.5, 12.8 | 12.2, 14.0, 15.1 |
| A signature with a hint, in a batch of 64 distinct keys | 10.1, 11.6, 12.7 | 10.3, 13.5, 15.1 | 10.1, 11.9, 12.1 |

The second row is within the noise. The last column loaded table rows with vector blends instead of scalar copies, because the profile gave that method a fifth of the time.
It gained nothing, so the profile had probably charged it with the multiplications' latency. It is in b5bef050, and a later commit removes it. Turning off the Vector API's bounds checks gained nothing either.
