# The log and the transport

All figures are from a 32-core VM that other builds shared (load average 48 to 75), on ext4, so only large differences
mean anything. `RuntimeBenchmark` in the runtime's tests prints the Java figures.

## Problem

The budget is 267 µs of CPU and about 2 kB of disk writes per transfer, over about 35 processes. An fdatasync costs as
much CPU as several signature verifications, and zero-filling log files in advance would double the bytes written to a
disk that does about 255 MB/s.

## What one commit costs

A C program, 300 commits per case, two runs; thread CPU time per write plus fdatasync:

| File | 2 kB commit, µs | 30 kB commit, µs |
|---|---|---|
| Append | 95, 110 | 190, 167 |
| After `fallocate` | 86, 70 | 144, 126 |
| **Overwrite** | 64, 55 | 69, 68 |
| `O_DIRECT`, append | 77, 84 | 126, 96 |
| `O_DIRECT`, overwrite | 52, 36 | 62, 62 |

Overwriting is the large gain, and reusing deleted segments gives it without writing zeros. In the Java log, with the
checksum and both thread hand-offs, a 30 kB commit takes 240 to 360 µs on new segments and 160 to 205 µs on reused ones.
The ledger never deletes its log, so it always pays the higher price, and a guarantor pays it until its first checkpoint.

`O_DIRECT` was not built. It would save about 70 µs per 30 kB on new segments, which extrapolates to under 2% of the
budget. It needs aligned buffers and a fallback for file systems that refuse it, and the ledger mirror and the outbox
would read their own recent records from the disk.

A trap: in a file that was filled with 1 MiB writes, `/proc/PID/io` charged 1 MiB for each 2 kB overwrite, while CPU time
and latency did not change. That counter is no measure of what reused segments send to the device.

## Torn tail or corruption

Reused files hold valid old records, and client-chosen payloads could imitate a header, so a header's check value covers
the record's position and a random salt. Sectors of one commit persist in any order, so a valid record after a damaged one
proves nothing. Each record therefore names the start of its commit, and only a later commit proves corruption.

The first version only called fsync on the recovered tail. That is wrong after a failed fsync, because Linux keeps the
pages readable and marks them clean: the restarted node would acknowledge records that no fsync ever writes. Recovery now
rewrites the last commit, and the simulated disk models this behavior.

## What one message costs

CPU time of client and server together for one echo over TLS on loopback; medians of 9 rounds, run side by side:

| Variant | 100 B, 64 in flight, µs | 100 B, µs | 30 kB, µs | 250 kB, µs |
|---|---|---|---|---|
| **epoll, BoringSSL** | 2.8 | 37 | 140 | 849 |
| JDK TLS | 3.6 | 41 | 183 | 1,268 |
| NIO | 3.7 | 40 | 144 | 861 |
| Pooled allocator | 2.1 | 37 | 141 | 800 |
| No leak detection | 2.1 | 35 | 132 | 785 |

A lone message costs 13 times as much as a coalesced one, and bytes cost about 1.6 µs per kB for both ends. So batching
and small encodings matter, and BoringSSL saves a third on large messages. The other differences are within the noise, as
were two changes that were built and removed: a reused encoding buffer, and passing 128 kB at a time to the TLS engine.

The wrong guess was that the transport would stand out in a profile of the cluster. At 20,000 transfers/s offered, in 15 s
that began about 40 s after the load started, 38 to 55% of each role's CPU went to the JIT compiler. fdatasync and file
writes took 2 to 3%, TLS and socket calls 4 to 7%, and the rest of Netty and the runtime was flat. The machine was
saturated, which prolongs compilation, but every process compiles the same code again, so short runs overstate the
steady-state cost.

## Assumptions checked

| Assumption | Finding | Consequence |
|---|---|---|
| Netty alternates tasks and I/O fairly | `SingleThreadIoEventLoop` 4.2.21 runs tasks for up to 1 s by default before it polls again | Tasks go through a separate queue with a 0.5 ms time slice |
| A task scheduled with zero delay lets I/O run first | True: `runAllTasks(long)` fetches scheduled tasks once, at its start (read from the bytecode) | That is how the time slice yields |
| `FileChannel` writes heap buffers without lasting cost | It copies through a per-thread direct buffer, whose cached size is unlimited by default | Transfers are cut into 1 MiB pieces |
| `FileChannel.force` only blocks | It is interruptible, and an interrupt closes the channel | Disk threads are never interrupted |
| `FileChannel.truncate` never extends a file | True | None |
