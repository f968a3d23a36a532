# Ledger storage: memory for live locks, disk for history

[Ledger history](ledger-history.md) later replaced the index and the single file.

## Problem

The ledger must tell a duplicate from a conflict, find the first certificate of a double spend however old it is, and
answer a reversal days later. All three need per-spend history, but memory may grow only with live locks.

## Design

The log holds commands, and the state is a function of them. Live locks are rows of 17 words in chunked arrays. Everything
that grows with transfers is in one derived, append-only history file that is fsynced only for snapshots. RocksDB was not
built: the published 7.5 us per record exceeds this whole state machine, and it cannot run in the simulator.

Roofline per transfer: one signature verification, about 600 bytes hashed, three cache misses (index slot and two rows),
200 B on each of two logs, and no system call of its own.

## Measurements

`LedgerBenchmark` runs one partition and its mirror in one JVM, with TLS and fsync:

    mvn -q -pl ledger -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath -DexcludeGroupIds=org.signonce
    java --enable-native-access=ALL-UNNAMED --add-modules=jdk.incubator.vector -XX:MaxGCPauseMillis=20 -Xmx16g \
      -cp "$(ls -d {ed25519,protocol,runtime,rpc-client,ledger}/target/*classes | tr '\n' :)$(cat ledger/target/classpath)" \
      org.signonce.ledger.LedgerBenchmark ledger/target/run 10000000 60000 120 10

All figures are single runs on a shared 32-core machine with a load average of 30 to 130, so they are pessimistic and
noisy. CPU excludes the garbage collector and the compiler. With 10 million locks, 60,000 transfers/s, bundles of 256, 10%
of the traffic from one wallet and a batch every 5 s:

| Measure | Result |
|---|---|
| CPU per transfer | 24 us: verification 17, primary's loop 5.2, primary's disk 1.0, mirror 1.4 |
| Disk per transfer | 200 B on each log, 65 B of history, and a share of the snapshots |
| Live heap after 0.6, 4.2 and 7.8 million transfers | 1,707, 1,708 and 1,707 MiB |
| Receipt latency in two 60 s rounds | p50 19 ms; p99 42 and 79 ms; maximum 74 and 161 ms |
| Funding 10 million locks | 41 s (56 s in another run) |
| Restart from a snapshot and the log after it | 23 s (6.6 s at 4 million locks) |
| Rebuilding an empty primary from a 3 GB log | 94 s |
| Reclaiming a million locks in one batch | 2.9 us each on the loop, in steps of 1,024 |

## What each change gained

**Grouping bundles.** With bundles of 32 at 40,000/s, everything but verification cost 28 us per transfer, mostly fsyncs
and calls to the mirror. Groups of at most 20 ms or 200 kB cut that to 9.5 us, but raised the receipt's p50 from 6 to
125 ms. The shipped limits are half of those.

**Prefetching a bundle's rows: dropped.** Cache misses were 55% of the settlement profile. A pass that overlapped them
saved about 0.7 us after correcting for machine load, which is 0.3% of a transfer's budget and within the noise.

**Bounding the spent ranges.** An exact interval set is copied on each spend, so a wallet with permanent gaps gets slower
without limit. Memory now holds a cover of at most 1,024 intervals and the exact amount, and the disk decides overlaps.

## The wrong guess: spends arrive in order

The first spend history kept each lock's records in arrival order, under an interval tree. Wallets spend from left to
right, so the spans should barely overlap. With a hot wallet, the benchmark stopped making progress at all, with the event
loop in the history file's reads. The likely sequence: a short overload caused retries, the retries reordered the bundles,
every span became wide, each lookup scanned most of the lock's history, and that prolonged the overload. Gateways that
drain their outboxes after an outage would do the same.

The history is now a copy-on-write B+ tree keyed by offset, with the rightmost leaf held in the lock's row. In-order spends
cost about 7 B more. `SpendHistoryTest` bounds the reads of a lookup for four arrival orders. Offered 400,000/s with a hot
wallet, the partition settled 70,000 to 80,000/s at a load average of 125, with 5 to 6 us on the loop and 115 B of history
per transfer.

## Second round: the profile of the whole system

At 54,000 transfers/s the ledger cost 41 µs and 733 B a transfer: 19 µs of signatures, 4 of settlement, 3 of compiler, and about 9 of
calls, wake-ups and fsyncs. At 30,000/s it cost 54 µs and 870 B. After the changes below and a cheaper
[batch verifier](batch-verification.md), a run at 30,000/s cost 23 µs and 580 B (unskewed wallets, with guarantor faults).

| Change | Own gain, in `LedgerBenchmark` |
|---|---|
| Groups of 50 ms or 400 kB instead of 10 ms or 100 kB | Mirror 2.8 to 1.3 µs, primary's disk thread 2.5 to 1.0 µs; the receipt's p50 rose from 20 to 85 ms |
| Prefetch of a bundle's locks and payees; pending credits by row and not by key object | With the groups, the primary's loop fell from 6.3 to 4.1 µs. Not separated |
| An account's payment refers to the log, and blob headers of 5 bytes instead of 8 | History 170 to 73 B a transfer |
| Indexes rebuilt in runs by segment | Loading a snapshot of 4 million locks takes 0.65 s of CPU; the rest of a restart is replay |
| Snapshots paced at 50 MB/s | Not measured |

The prefetch that the first round dropped is back, because the other costs have shrunk around it. A group takes its turn when it closes, not
when it opens; otherwise every reversal and every batch close would wait for up to 50 ms.

The reference to the log has a price: a statement decodes one bundle for each payment, about 0.2 ms by the unit costs, where it read 100 B. The
spend IDs in the lock histories stay whole and inline. A truncated one would let an owner construct a second spend that passes for a duplicate.

Writes to fresh pages of the page cache are at times very expensive on this VM, which returns free memory to its host: in two runs a
snapshot raised the disk thread from 1 to 32 µs a transfer. `O_DIRECT` and `POSIX_FADV_DONTNEED` made no difference in a short test, which did not reach that state.

`LedgerBenchmark DIRECTORY 10000000 60000 20 10` before (ebfab54) and after (6787270), side by side with pre-touched heaps and huge pages, one run
each. Most of the difference from the first round's table is the idle machine.

| | Before | After |
|---|---|---|
| CPU per transfer, and the part on the primary's loop | 23.7 µs; 4.6 | 15.5 µs; 2.7 |
| Receipt p50 and p99 | 16 and 25 ms | 48 and 68 ms |
| Funding, with one batch interval of 5 s | 35.6 s | 36.9 s |
| Restart | 9.3 s | 6.6 s |
| Rebuilding an empty primary | 38.2 s | 34.5 s |

Prefetching the index slots of a page of new locks gained nothing. It is in d746b27 and was removed again. Funding is bound by one thread that
hashes five times for each lock, and it scales with the number of partitions.
