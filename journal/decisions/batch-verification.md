# Batch verification of Ed25519

## Problem

Each transfer's owner signature is verified five times with hedging (three guarantors, the gateway, the ledger) and seven times
without. At 45 us each that is 225 to 315 us, and 120,000/s on 32 cores leaves 267 us for everything. No amount of work on
I/O could reach the target.

## Options

| Option | Result |
|---|---|
| Cached provider key objects | Not built: 29 against 36 us in the starting measurements, and only for wallets seen before |
| A per-lock MAC key between owner and guarantor | Not built. It helps only repeat payers, needs a key exchange per lock and operator, and a vote would no longer imply a valid owner signature |
| Batch verification with the Vector API | Built |

No maintained Java library verifies Ed25519 in batches, and the system must be Java. The code handles public values only; signing
stays in Corretto.

In the first design each vector lane held a different signature and checked its own equation by Straus's method, so a forged
signature sent only its lane to single verification. The bucket method below replaced it.

## The field multiplication

Java has no widening vector multiplication. Microseconds of thread CPU per signature in batches of 128, on an AMD EPYC (Zen 4) VM
that other work shared; Corretto alone took 45 to 65 in the same runs, so compare ratios. AVX2 is `-XX:UseAVX=2` on that machine.

| Version | AVX-512 | AVX2 | Corretto in that run |
|---|---|---|---|
| 5 limbs of 51 bits; low half by 64-bit multiply, high half by a double estimate; columns and reduction in two methods | 12.4 | | 45 to 49 |
| The same in one method (alone, a multiplication fell from 52 to 33 ns) | 11.0 to 13.7 | 96 to 112 | 45 to 53 |
| 6 limbs of 42.5 bits in doubles, exact through paired fused multiply-adds | 16.0 to 17.8 | 18.0 to 23.9 | 56 to 66 |

The second version was merged first, and it was a mistake to test it on one processor only. On a Zen 3 machine, which has no
AVX-512, the compiler cannot convert longs to doubles in a vector, and the code was twice as slow as Corretto. The warm-up check
correctly left it off there, so the benchmark showed a gain of 3 to 9% that was only noise. The third version needs nothing but FMA. It is about 10% slower relative
to Corretto with AVX-512, and it is the only one kept.

By batch size, third version with AVX-512: 86 (4 signatures), 31 (8), 25 (16), 19 (32), 17 (64), 16 (128). Batches under 6 are verified singly.

The estimate before building was 5 us, from counting vector operations at two per cycle. It ignored loads, stores and table
lookups, and that the VM's cores are hyperthreads. A profile of the second version: 58% multiplications, 17% additions (which
wait for the scalar stores of the table lookup), 8% table moves, 12% scalar arithmetic in `BigInteger`.

Aligning the arrays to 64 bytes gained a further 9% per multiplication in a microbenchmark, but needs a JVM flag that pads every object. Pippenger's
method would save about a quarter of the multi-scalar multiplication at 128 signatures (calculated), but needs a scatter per addition.
Neither was adopted then.

## The bucket method, and hints

At 55,000/s the five verifications were still 100 of 384 us. The multiplication was at the hardware's limit (about 190 vector
operations in 60 ns with both hyperthreads busy), so only fewer multiplications could help.

Pippenger's method does not need the scatter after all. Each lane takes one digit position and adds all points in descending order of
their digits, copying its running sum when the digit drops; the copies add up to the position's sum. There is no table per point, and
an addition takes 7 multiplications instead of 8. Limb arithmetic replaced `BigInteger` in the same commit. `SignatureBenchmark`, both
versions at the same time on a busy machine, in microseconds (single verification: 43):

| Batch size | 8 | 32 | 128 | 256 | 512 | 1,024 |
|---|---|---|---|---|---|---|
| Straus | 25.8 | 16.7 | 13.3 | 12.0 | 12.2 | 11.9 |
| Buckets | 24.6 | 14.6 | 11.3 | 10.2 | 9.4 | 8.8 |

The estimate was a factor of 1.9 at 400 signatures; it is 1.3. A set that fails is now halved until 12 signatures remain, since one
equation covers all lanes. Aligning arrays to 64 bytes gained nothing this time.

The two square roots of point decompression were then 36% of the time. The gateway has to take them anyway, so it passes both x
coordinates to the guarantors, which check them with the same curve equation and sign test as a root of their own. That costs 64 bytes
per vote request entry. The ledger gets no hints, because they would be written to four disks. In whole-system profiles a guarantor's
verification fell from 17.5 us (batches of 180) to about 9 (280), with both changes.

A mistake: hints appear only once the warm-up has finished, in real time, so a simulator seed no longer repeated. The simulator now runs
without the Vector API module.

## Warm-up

Before the optimizing compiler has compiled it, the vector code takes 3 to 17 ms per signature. A process therefore starts with
Corretto. After 1,000 batched signatures, a background thread runs the vector code until it measures it to be faster.
At first it backed off between rounds from the start. On real machines half of all processes then never
reached the compiler's thresholds and stayed on Corretto for the whole run; it now backs off only after 4 s of CPU time.
A process without that compiler or without the incubator module stays on Corretto, with the same results.

## One acceptance rule

A batch can check only the cofactored equation, so that is the rule everywhere. A single signature goes to Corretto, whose
cofactorless rule accepts a subset; what Corretto rejects goes to BouncyCastle, which is cofactored. The batch code only ever
proves signatures valid, and everything else takes the single path. `SignatureRuleTest` compares all three on mixed-order,
small-order, non-canonical and off-curve points and on every single-bit corruption.

## The cost of invalid signatures

An invalid signature costs about three single verifications, and it also fails the equation of its whole batch, which is then halved
and checked again. At commit 9f6e65e, in a batch of 256:

| Invalid signatures | 0 | 1 | 13 | 48 |
|---|---|---|---|---|
| Microseconds per signature of the batch | 11 | 27 | 86 | 152 |

So 5% of forgeries make a batch about twice as slow as single verification. Anonymous callers share a guarantor's batches, and can
impose that cost on honest payments. [Equations per lane](invalid-signatures.md) later replaced the halving, and
[the warm-up changed too](signature-cost.md#cold-start).
