# Ledger storage: memory for live locks, disk for history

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

    mvn -q -pl ledger -am test-compile dependency:build-classpath -Dmdep.outputFile=/tmp/classpath -DexcludeGroupIds=org.signonce
    java --enable-native-access=ALL-UNNAMED --add-modules=jdk.incubator.vector -XX:MaxGCPauseMillis=20 -Xmx16g \
      -cp "$(ls -d {protocol,runtime,client,ledger}/target/*classes | tr '\n' :)$(cat /tmp/classpath)" \
      org.signonce.ledger.LedgerBenchmark /tmp/ledger-run 10000000 60000 120 10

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
