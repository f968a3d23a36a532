# Roofline

Written from the design and the first unit costs, then compared with a profile. One transfer with one input, 3-of-5, three
operators asked, three members per shard, batches of 128. The unit costs are those of the 32-core VM when idle: a batched
verification 12 us, a single one 45, a signature with a cold key 21, a Merkle hash 0.15, an `fdatasync` 150 us of CPU, a message
37 us for both ends plus 1.6 us per kB.

| Role | Verifications | Hashes | Wire bytes in | Disk bytes | Messages and syncs per batch | CPU, us |
|---|---|---|---|---|---|---|
| Wallet and terminal (load generator) | 1 signature | 2 | 10 | 250, and 250 of history | 1 call, 2 syncs | 25 |
| Gateway and its outbox peer | 1, and 3 roots per batch | 22 for the lock proof, 6 for vote trees | 1,080 + 200 | 2 x 200 | 7 calls, 2 syncs | 24 |
| 3 guarantor primaries | 3 | 3 x 4, and 3 x 20 for a new lock | 3 x 270, or 3 x 1,080 | 3 x 64 | 6 calls, 3 syncs, 3 signatures | 48 to 61 |
| 6 guarantor backups | | | 6 x 64 | 6 x 64 | 6 syncs | 14 |
| Ledger partition and mirror | 1, and 3 roots per batch | 9 | 2 x 200 | 2 x 200 + 65 | 1 call, 2 syncs | 19 |
| 2 watchtowers | | 2 x 1 | 2 x 200 | | | 3 |
| Total | 5 | | 3.3 to 5.7 kB | 1.9 kB | 15 calls, 15 syncs | 133 to 146 |

Three limits follow.

- **CPU.** 32 cores at 140 us are 228,000/s. But the VM's cores behave like hyperthreads: with all of them busy, one Corretto
  verification takes 70 us instead of 45. At that ratio the roofline is 218 us, or 147,000/s with no idle time at all.
- **Disk.** 1.9 kB at the measured 255 MB/s is 134,000/s, before checkpoints, snapshots and the rounding of each commit to 4 kB blocks.
- **Batch size.** The calls and syncs of one batch cost 2.8 ms of CPU: 22 us per transfer at 128, but 175 us at 16. Cutting a
  gateway's batch across four shards per operator therefore costs as much as all the signatures.

So 120,000/s on this machine needs about 85% of both its CPU and its disk roofline. The disk figure later proved too low; see
[the second round](peak-on-one-machine.md).

## The first profile

async-profiler in every process, 20,000/s offered after 60 s of warm-up, while other work kept all cores busy (Corretto: 70 us).
The run was overloaded and accepted 14,300/s, so it includes reversals. Microseconds per accepted transfer:

| | Guarantors | Gateways | Ledger | Generator | Watchtowers | Total |
|---|---|---|---|---|---|---|
| Signatures | 73 | 24 | 20 | 30 | | 147 |
| Optimizing and baseline compilers | 55 | 12 | 15 | 3 | 3 | 88 |
| System calls | 34 | 8 | 6 | 5 | 1 | 54 |
| Hashes | 12 | 7 | 15 | | 1 | 35 |
| Garbage collection threads | 7 | 2 | 4 | 5 | 1 | 19 |
| Everything else | 94 | 39 | 17 | 31 | 6 | 187 |
| Total | 275 | 92 | 77 | 74 | 12 | 530 |

The roofline left out the compiler. Thirty JVMs each compile the same code, and a second run counted 525 CPU-seconds of it between
start-up and drain: as much as 2.4 million transfers at the roofline. Of the optimizing compiler's 439 s, 30 went to the vector
multiplication and 12 to a PBKDF2 that Netty's in-memory PKCS12 key store runs for each TLS context; that key store is now JKS.

## One payment in each request

For `gates.json`: 5-of-7 with five operators asked, three gateways, a batch every 30 ms at each, and the unit costs above.

| Part | Calculation | CPU, us |
|---|---|---|
| The table above without its batch costs | 140 - 22 | 118 |
| Two more operators, with their backups | 2 x (55 + 14) / 3 | 46 |
| The terminal's own request and reply | 2 x 37 | 74 |
| Batches of 400 at 40,000/s | 4.2 ms / 400 | 11 |
| Total | | 249 |

With all cores busy that is 249 x 70 / 45 = 387 us, or 83,000/s on 32 cores with no idle time. The train bursts are 1.3 times the
nominal rate, so the roofline of `--rate` is about 64,000. An idle VM without AVX-512 measured 449 us at 40,000/s in one run:
guarantors 167, gateways 129, load generator 110, ledger 34 and watchtowers 8.
