# The gateway's own validation

## Problem

A gateway verifies each payment before it asks for votes. At 30,000/s on one 32-core machine, one worker took 8 ms at the median and 16 to 19 ms at p99 for a batch of about 300, and
every tap waited for it. The guarantors then verify the same signatures again.

## Options

| Option | Gain | Cost |
|---|---|---|
| Leave the owner's signature to the guarantors | About 10 µs at the gateway | The gateway's verification yields the hints, which save each guarantor about 3 µs: 15 at 5-of-7, and over 100 at 36-of-60. A forgery would cost every asked operator a failed batch. The payment ID could be requested only after the votes, which adds a round trip |
| Leave the lock proof to the guarantors | One signature for a lock's first payment | Any key can sign a spend of an invented lock, so such a spend would take a payment ID and reach every operator. With k colluders the merchant would accept it, with no lock to claim against and no second vote as evidence. `invalid_lock_proof` is final only because it follows from the request's bytes |
| Validate while the votes are under way, for clients that are not suspect | The whole stage | The requests would lack the hints, and each new client could send forgeries to every operator until it became suspect |
| Validate while a payment waits for its batch | Most of the stage at long intervals | The signature batches are as small as one poll of the sockets, and an overload verifies payments that it then refuses |
| **Up to four workers for one batch, each with at least 64 payments. Chosen** | By calculation up to three quarters of the stage | Smaller signature batches, and more wake-ups |

Only the last was built; the other rows are calculated. A completion keeps one worker, so that it takes no more from payments.

## Result

`VoteRoundBenchmark 5 7 BATCH 1`, in µs of worker time per transfer. Each figure is the median of the last three passes of one run on a shared Zen 3 VM. It has no thread switches.

| Batch | 128 | 300 | 800 |
|---|---|---|---|
| One worker | 11.5 | 9.9 | 9.6 |
| Up to four | 11.3 | 12.5 | 11.2 |

So the split costs up to 2.6 µs per transfer, about 0.6% of the whole system. Its effect on the stage's latency was not measured apart from other changes. It needs idle cores, and a batch of fewer than 128 payments is not split.
