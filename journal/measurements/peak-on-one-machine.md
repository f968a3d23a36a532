# The peak on one machine

## Problem

Capacity was 30,000/s at about 510 us per transfer, against a [roofline](roofline.md) of 140 us. The earlier diagnosis was "the
fixed cost of each batch". That was true, but nobody had asked why the batches were small.

All runs here are single runs of `workloads/peak.json` on a 32-core AMD EPYC VM (Zen 4, `verify_us` 44 to 49), with async-profiler in
every process. A change's own gain comes from the profile where several changes share a run.

| Step | Offered | Within 300 ms | p99 | CPU, us | Guarantors | Gateways | Ledger | Generator |
|---|---|---|---|---|---|---|---|---|
| ebfab54 | 55,000/s | 0.989 | 204 ms | 384 | 212 | 64 | 41 | 59 |
| No automatic splits below a primary's limit | 55,000/s | 1.0 | 91 ms | 322 | 160 | 53 | 38 | 62 |
| Bucket method, huge pages **without** pre-touch | 80,000/s | 0.380 | 1,028 ms | 574 | 331 | 83 | 72 | 56 |
| Pre-touch, hints, shared vote trees, append-only lock values | 80,000/s | 0.959 | 414 ms | 235 | 104 | 48 | 32 | 44 |
| Heap growth in small steps | 105,000/s | 0.646 | 659 ms | 216 | 92 | 45 | 28 | 45 |
| Generator's heap touched too, gateway offload, ledger groups | 70,000 to 100,000/s | 1.0 | 49 to 61 ms | 191 | 83 | 42 | 20 | 40 |

The last run went on to 110,000/s (0.983) and 120,000/s (0.574); its CPU figures cover all phases.

## What each change gained

- **Automatic splits, 62 us.** The profile showed one root verification per 15 transfers, where batches of 180 should give one per 45.
  The controller had split 3 shards into a dozen. A shard counted as hot at 5,000 votes/s and 1.5 times the operator's mean, and with hedging
  an operator is often asked by one gateway only, so one of its shards always qualified. Each split doubles that range's messages and
  fsyncs. The threshold is now near what a primary can do: 15,000/s per core, up to four cores.
- **[Bucket method and hints](../decisions/batch-verification.md), about 38 us.** Verification fell from 53 to about 27 us in the guarantors, from 17 to 11 in the
  gateways and from 19 to 13 in the ledger. Larger batches account for a little of that.
- **[Lock values](../decisions/guarantor-store.md), about 13 us, and [the ledger's groups](../decisions/ledger-storage.md), about 8 us.**
- **Record equality, about 6 us.** The generated `equals` of nested records is a chain of method handles. The guarantor compared each proof with the
  marker for an omitted one, four times per payment.
- **Fewer, larger writes in the load generator, about 10 us:** a tick of 4 ms instead of 2, and 12,000/s per thread instead of 8,000. The wait counts as
  latency. The rest of the generator's cost is mostly Corretto's signing (20 us), which stays as it is.
- **Encoding and root verification on the gateway's workers.** No CPU gain, but its event loop fell from 17.4 to 14.7 us per payment, and
  three loops must carry 40,000/s each. It applies from 200 payments per batch, since a thread switch costs about 25 us.

## The first touch of a page

With huge pages the system collapsed, with 12 cores in the kernel and young collections of 400 ms. The VM hands free memory back to its
host, and the first access to it takes about 2.5 s per GB, for the whole machine together. A collection that promotes 12 MB into new regions
pays for that inside its pause. Small pages had hidden part of this, because the guest reuses them.

`AlwaysPreTouch` alone made it worse: G1 expands by gigabytes when collections take over 1% of the time, and then touches all of it in one pause
(3.1 s in the load generator). A benchmark now sizes the initial heap from its rate and wallets, touches it at start-up, and lets it grow only region by
region. That costs up to 80 s of start-up on this VM. A heap that outgrows its reserve still pauses for 0.1 to 1.3 s, which is what ended the 110,000/s phase above.
The load generator was left out of this for one run, and failed three quarters of its own taps.

## What did not work

- **Verifying one batch on two threads** (added in 027dbb8, removed in 2cf164e). It should save 3 ms of latency, but the guarantors' workers cost 30
  us instead of 27, and its one run never left overload, so the gain was not seen.
- **Direct I/O.** A C harness with 24 writers of 20 kB: append and `fdatasync` 181 us of CPU and 11,000/s; overwrite 110 us; direct overwrite 80 us and
  24,000/s. With whole batches the system needs about 3,500 a second, so the gain is about 3 us per transfer. Not built.
- **The disk's bandwidth was a wrong guess.** The roofline assumed 255 MB/s; that was the limit of small synchronous writes. With 200 kB writes it does 890 MB/s.
- **Caching the upper levels of lock proofs** would save about 4 us here, but only because the benchmark funds all wallets in one batch. Not built.

## What limits it now

Bursts offer 1.27 times the mean for 400 ms, so 120,000/s asks for 152,000/s. At 175 to 190 us that is 27 to 29 of the 32 hyperthreads. From about 24 busy
ones on, the event loops wait for a CPU nearly as long as they run (`schedstat`: 54% running and 3% waiting at 20 busy; 56% and 35% at 25).

Overload is also self-sustaining near the limit. A refused tap costs a reversal and a completion, more than an accepted one, and slow rounds are hedged. Two runs that
shared the machine with 3 to 6 cores of idle-priority work tipped over at 88,000 to 96,000/s and stayed at 70 to 90% success; see [overload](../decisions/gateway-overload.md).

Even on a quiet machine, one of two runs at 90,000/s and the one at 100,000/s lost a few seconds after a burst. In the profile of a warm-up that did the
same, the compilers jumped from 1.4 to 3.7 cores at the first saturation, and more guarantors began their vector warm-up. So the likely amplifier is code that
runs for the first time: refusals, reversals, and the two operators that hedging had left cold. It was not isolated.

**Wrong guess: stepped runs show the capacity.** Two of them passed 100,000/s, for 15 s each and after a gradual rise. Runs that warm up straight to
90,000/s passed only twice in five, so the published capacity is 80,000/s.

The remaining cost is flat: verification 50 us, signing 20, system calls and TLS about 35, SHA-256 14, lock tables 12.

## Between sites

Two constants assumed a local network. The batcher stretched its interval to 25 ms whenever three batches were unfinished, which between sites was always; it now
allows for the batches that fit in the usual round trip. The outbox copied to a fixed peer and hedged after 25 ms; it now takes the nearest and hedges 20 ms after
its round trip. Together with the changes to hedging and the heap, p99 at 20,000/s across three sites fell from 145 to 81 ms. They were not measured separately.
