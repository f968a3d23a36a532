# A primary could not replay the expiry of many holds

**Found by** an independent tester, a model. A primary expired 850,000 holds within 384 MiB of heap, and then ran out of memory at every start.

## Cause

The replay kept one read set for 2 MiB of log, and waited for the history's writes only after that. `ExpireHolds` has one byte and reads 1,024 spends, so every expired spend was in the heap at once.

## Fix

A step of the replay ends once it has loaded and appended 4 MiB of history. It then waits for the writes, and prefetches the remaining commands into a new read set. This holds for any command, so also for reclaims.
The replay that repairs a gap in the history kept all that 1 MiB of log appends, and has the same limit now.

Clearing the read set after each command was rejected: it discards the prefetch, and each command would wait for the disk.

## Cost

Each further step repeats the prefetch of up to 2 MiB of commands. That was not measured.

## Test

`LedgerLimitsTest` restarts a primary after 40,000 holds have expired, and limits the new gauge `signonce_ledger_max_read_set_bytes`.
