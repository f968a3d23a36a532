# Failed taps filled a ledger partition's event loop

## Problem

At 120,000 taps a second, partitions whose lanes failed many taps [fell behind](ceiling-of-returns.md#the-fifth-full-run), and nobody had profiled one. A later run at 6-of-9 did. Its late partition had three cores, and its loop was 80% busy
at about 30,000 decisions a second. From the rates of that partition and a healthy one, an accepted tap took about 8 µs of the loop and a failed one 55 µs.

| Share of the loop | Work |
|---|---|
| 40% | Prefetching. It ran on arrival and again in the command's turn, and each of those again for the whole command after any miss |
| 21% | Applying the commands |
| 12% | Queries of spends, mostly the proofs of reversals. Each read the spend's annotation from the history, and ran again after a miss |
| 11% | Checking each reversal for consumed coins, which copied all of its lock's spent ranges into a tree map |

A lock with one failed tap also sent each earlier tap to the index on disk, to find that it had no annotation. After a restart that applied to all its taps, because the bound that spares the later ones is in no snapshot.
That may explain the fifth run's partition that managed only 6,000 to 9,000 decisions a second after two power losses. I did not reproduce that rate.

## Changes

| Change | Effect |
|---|---|
| The [checks for `returned` events](returned-event-one-batch-late.md) skip a reversal whose coins are untouched | Removes the 11% |
| An entry of the list has its reversal's height, so it answers for the annotation | A return and its proof read no history, and the proof no lock |
| A flag of the lock says that all its annotations are listed or on consumed coins | A tap on unspent coins needs no index, also after a restart |
| A repeated prefetch runs only the lookups that missed, and a return that fits its lock's last leaf has none | Two passes over memory for each command instead of four or more |
| A lock with one listed spend has no hash set; unspent ranges are found by binary search | Fewer cache misses |
| The size of another lane's list counts only while it has due spends | A list above 62.5% no longer makes all lanes' returns overdue. One with due spends still does, because its own gateways may be down |

The flag decides whether a voided tap is recognized, so every annotation and every removal from the list goes through `SpendRecords`, which falls back to the old flag unless it sees that the new one is true.
`SpendDecisionDifferentialTest` compares all decisions with a model. It failed when I made either of those two fallbacks do nothing.

## Measurements

`FailedTapBenchmark DIRECTORY 5000000 15000 20 50`, run like [`LedgerBenchmark`](../decisions/ledger-storage.md) with `-Dthreshold=36 -DcommitteeSize=60 -DbundleSize=100 -DpeerThreads=1`. The old and the new code ran side by side
on six cores each, under a sampling profiler, and swapped cores between runs. Each cell has the loop's µs for a tap in three runs. Half of the taps fail.

| Phase | 4db18472 | Now | Saving |
|---|---|---|---|
| Returns from the gateways' memory | 30.1, 31.7, 35.6 | 25.7, 25.9, 27.4 | 15 to 23% |
| Returns from the list | 43.1, 39.0, 46.7 | 34.8, 32.1, 37.5 | 18 to 20% |
| Accepted taps stay in the outboxes | 37.5, 35.3 | 29.1, 27.3 | 22 to 23% |
| Their backlog drains | 55.3, 47.7 | 42.1, 37.5 | 21 to 24% |

Other work slowed the third run, and it was stopped before its last two phases. On a loaded machine, the first change alone made no difference in this benchmark (one run), and the next four together saved 15 to 25% (one run). Those four were not separated.
The last change has no measurement.

**The aim was a failed tap that costs several times less, and this misses it.** What remains is flat: no line has more than 3% of the loop, and most are cache misses in the lock table, the list, its schedule and the accounts.
On the gateways, signing reversals was 13% of the workers' time in that profile, so I changed nothing there.

## Wrong guesses

- That the tree map of a hot lock's 1,024 ranges was the cause. It was 5% on the real partition, and invisible in the benchmark.
- That the benchmark would show the real partition's 40% of prefetching. Its receipts are prompt, so few accepted taps arrive after a later tap's reversal.

## What stands in the way

In the next run at 36-of-60, most late primaries were short of cores and not of loop. Their three cores were 3 to 14% idle, and the loop waited for one about as long as it ran. Verification took 0.6 to 1.0 cores, and a watchtower on the same machine 0.4.

A failed tap still costs three signature checks: its reversal's, and its owner's twice. One signature for a batch of reversals, as for captures, and skipping the owner's for a listed spend would leave one. Neither was built.
