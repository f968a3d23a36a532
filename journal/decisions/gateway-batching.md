# Batch size and delay in the gateway

## Problem

Every batch costs messages, signatures and fsyncs at three operators with three replicas each, at two gateways, the ledger
and two watchtowers. Larger batches spread that further, and make payments wait.

All figures are from an otherwise idle 32-core AMD EPYC VM without AVX-512 (`verify_us` 42 to 44), with 3 s ledger batches.
**One run each**, of 15 or 20 s. "Wait" is the time for which the VM's CPUs waited for the host. Runs with a wait of tens of
seconds are clearly slower, so only large differences mean anything. `scripts/gateway-trade-offs.py` has most cases.

## One signature per vote, or Merkle batches

At commit ed7cb96, with 300,000 wallets. `max_batch_size` 1 gives each vote its own request and signature.

| Rate | Setting | Success | p50 / p99 ms | CPU µs: total, gateway, guarantors | Wait s |
|---|---|---|---|---|---|
| 2,000/s | One signature per vote | 1.000 | 16 / 32 | 5,341, 955, 3,721 | 2 |
| 2,000/s | Batches, 5 ms | 1.000 | 18 / 30 | 4,986, 784, 3,616 | 1 |
| 30,000/s | Batches, no minimum interval | 1.000 | 35 / 99 | 548, 90, 322 | 2 |
| 30,000/s | Batches, 5 ms | 0.902 | 64 / 408 | 714, 118, 431 | 29 |
| 30,000/s | Batches, 15 ms | 1.000 | 39 / 156 | 454, 80, 258 | 1 |

At 2,000/s a 5 ms batch holds about three payments, and they go to different shards, so batching gains only 7%. That run
uses ten cores: the fixed costs, not the signatures, are what matters. One signature per vote was not run at 30,000/s.

Without a minimum interval, batches still form, because a gateway waits while several batches are unfinished. A first
version derived the interval from measured latency instead. The measurement lags, and in simulation the queue oscillated
and 2,179 of 3,000 payments were accepted; counting unfinished batches reacts at once and gave 3,000.

15 ms saved 17% of the CPU for 4 ms at the median. The default is 10 ms, and up to 25 ms with three unfinished batches.

## Higher rates

At commit 1ceca05. "Aligned" is three shards and three ledger partitions, so that each gateway's batch stays whole. The
JVM options were `-XX:FreqInlineSize=120 -XX:InlineSmallCode=1000 -Xms1g -Xmn512m`.

| Offered | Setting | Success | p50 / p99 ms | CPU µs: total, gateway, guarantors | Wait s |
|---|---|---|---|---|---|
| 50,000/s | Four shards, two partitions | 0.736 | 145 / 299 | 647, 96, 382 | 61 |
| 50,000/s | Aligned, JVM options | 0.966 | 61 / 272 | 453, 73, 253 | 11 |
| 45,000/s, a million wallets | Aligned, 20 ms, JVM options | 0.800 | 181 / 453 | 601, 93, 335 | 117 |
| 45,000/s, a million wallets | Aligned, 20 ms | 0.925 | 129 / 348 | 541, 82, 321 | 64 |

The best is 10.4 times `verify_us`, against a target of 8, and the highest rate that met 0.999 is 30,000/s. The host's
noise is larger than any effect of the JVM options, so they were not adopted, and the gain of alignment alone is not
known. Runs at 80,000/s and with two gateway groups were lost to a failure of the VM.

## The gateway's own profile

On a saturated machine, so shares only: owner signatures 22%, encoding vote requests 9%, lock proofs 7%, verifying vote
roots 5%, and the rest spread over TLS, system calls and decoding. Encoding in a reused buffer cut a 977-byte payment from
0.54 to 0.25 µs and from 3,630 to 1,009 allocated bytes, in a microbenchmark. A cache of verified lock IDs was rejected: it
would accept an invalid proof of a valid lock, and so give the receiver a different rule from the other roles.
