# Lock proofs: with every request, or on demand

## Problem

By the encoding, a payment with one input from a batch of a million locks is about 1,080 bytes, of which the proof is about
810. Each guarantor that is asked receives, decrypts and hashes it again for every spend of the lock. In a profile of one
shard, hashing and comparing in proof checks were a fifth of the validation threads' samples, and encoding vote requests
was about 9% of the gateway's CPU.

## Options

1. **Always send it.** Stateless. This is the code up to commit 36062a1.
2. **Never send it first**, and resend on `proof_required`. Every first spend, and every operator that a hedge reaches for the
   first time, then costs a second round trip, commit and vote root. Not built.
3. **Send it when the offset is 0.** Stateless, but wrong exactly when a gateway changes the operators it asks. Not built.
4. **Remember for which locks each operator has voted**, in a bounded cache of 32-bit fingerprints, and fall back to option 2's
   resend on a false hit. A miss costs only what option 1 costs. Commit 1af0952.

Options 1 and 4 ran side by side with `ShardBenchmark DIRECTORY 100000 1 20000 128` on a busy 32-core VM (load average 40),
with prefetching disabled in option 4 to isolate the change. Each row is a 10 s interval; the first still compiles.

| Interval | Always: µs a vote, p50 | On demand: µs a vote, p50 |
|---|---|---|
| 1 | 67.5, 6.3 ms | 58.6, 5.4 ms |
| 2 | 51.2, 5.5 ms | 46.1, 4.8 ms |
| 3 | 50.8, 5.6 ms | 44.4, 4.9 ms |

Option 4 saves 5 to 6 µs a vote in the guarantor, up to 1 µs in the caller, and three quarters of the request's bytes, which
matters most on machines that carry 27 MB/s. Nearly every lock in this run had been spent before; with only first spends
both options send the same. It was not measured with slow or dead operators or across machines. There, an operator that
is asked for the first time gets the proof at once, as in option 1.

No user would want option 1, so it is not a switch.

## Why the check is not weaker

A lock enters an operator's table only after one of its primaries verified the proof. For a known lock the guarantor still
hashes the lock's terms against the input's ID and checks owner, committee, bounds and the owner's signature. The receiver
verifies every proof itself. A reopened shard needs the height in the proof and always asks for it; the client then sends
all proofs to that operator for 10 s, which also bounds what a lying operator can cost.
