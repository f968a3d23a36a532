# The fixed cost of a message, and waiting without pacing

All figures are from single runs on six cores of a 32-core Zen 3 VM whose other cores were busy. The network had three operators with two nodes
each, three gateways, one ledger node and 4,000 terminals. Where it says "in one cluster", nodes with the old and the new setting served the same
load at the same time, so the host's noise applies to both. CPU time and context switches come from `/proc/PID/task/*/schedstat`.

## The problem

A vote request cost a primary about 1.5 ms, a commit cost a backup 0.55 ms, and a batch cost a gateway 6 ms, whatever their size. That forced
batches of 30 ms. To save wake-ups, the gateway's event loop also polled only every 2 ms, and a payment passes it seven times.

## What the cost consists of

A backup at 100 commits a second took 84 ms of CPU per second, and was switched in 970 times:

| Part | Share | Switches per commit |
|---|---|---|
| `pwrite` and `fdatasync` | 21% | 4.6: the data, the block bitmap, the inode and the cache flush |
| Waking the disk thread, and the loop after it | 8% | 2 |
| `epoll_wait` | 8% | |
| Socket and TLS | 12% | 1 |
| Parsing the unchanged certificate file once a second, with an ECDSA signature and its verification | 2% | |
| Applying and sweeping records, which is not a fixed cost | 22% | |

A wake-up costs 25 to 45 µs here, including the cache misses after it. The guess that `ForkJoinPool` spins was wrong: all of its overhead is
2% of a primary. So the number of switches is what matters, and no layer stands out.

## The gateway's threads

| Design | Gateway's CPU at 33 batches a second, ms/s | Of that the event loop | Median tap |
|---|---|---|---|
| Every thread polls each 2 ms, and tasks wait for the poll | 334 | 122 | 53 ms, at 7,000/s |
| Tasks wake a thread at once; one peer thread serves all other nodes | 424, in one cluster with the row above | 125 | 43 ms, with one old gateway of three |
| The same, but the loop serves the other nodes, and I/O threads poll each 5 ms | 339 to 354, in another run | 145 | 43 to 48 ms |

The last is the default. Three things make it possible:

- An I/O thread wakes the loop once per poll, not once per request. Otherwise the loop, which handles a request faster than the I/O thread
  decodes the next, would sleep after each.
- I/O threads poll at multiples of 5 ms on the wall clock, 0.5 ms before a batch can start. A request then waits in the kernel instead of in the
  batch's queue. Their CPU fell from 129 to 104 ms/s, and their switches from 1,490 to 930 a second.
- A connection that presents a node's certificate leaves the paced threads after its handshake. Outbox copies and payment IDs therefore wait
  neither for a poll nor behind a batch's replies to terminals.

The wrong guess was that a thread for outbound TLS would relieve the loop of any gateway. A batch has about 24 small messages, and each then takes
two wake-ups instead of one. The loop gained nothing, and the process lost 2 ms per batch. What such a thread removes grows with the bytes, so a
gateway gets one for every 16 operators. That threshold is an estimate from 1.2 µs per kB sent. In one run of a 36-of-60 lane on separate machines, the peer
threads took 16% of a gateway's CPU and its event loop 26%. About 11 of those 16 points are TLS and sockets, which the loop would otherwise do.

The load generator's threads poll every 1 ms instead of 2, since a real terminal does not wait for a poll at all. By calculation that takes 1.5 ms off
a tap and adds 25 µs of CPU per thread and millisecond. It was not measured by itself.

## A commit

A C program, 400 commits of each kind in turn, on ext4 without a journal. CPU and elapsed time are in µs:

| File | 3 kB | 21 kB | 56 kB | Switches |
|---|---|---|---|---|
| Append | 181, 788 | 213, 861 | 220, 1,127 | 4.1 to 4.4 |
| `fallocate`, keeping the size | 138, 650 | 165, 675 | 171, 897 | 3.3 to 3.5 |
| **256 KiB of zeros written ahead**, their cost included | 124, 510 | 151, 599 | 182, 832 | 3.0 to 3.4 |

In another run, `O_DIRECT` and `O_DSYNC` took 126 and 123 µs for an overwrite of 6 kB, against 135, with the same three switches. The file system writes the
inode even then, for its modification time. `fallocate` needs a native call, and does not spare a journaling file system its commit. Zeros
double the bytes of a log's first pass, so only commits of up to 32 KiB get them: a disk that is the limit makes commits larger, and so turns them
off. A backup's disk thread went from 24 to 18 ms/s. The certificate cache had taken it from 28 to 24, together with a change that joined commits.

Committing on the event loop would save two switches. It was not tried, because a hung disk would then stop heartbeats and failovers too.

## A terminal's request

| Change | Share of a gateway's profile before it |
|---|---|
| The order of eviction is updated only for an eviction. Before, each read updated two linked sets under two locks | 2.7% |
| `TCP_INFO` is read only if the thread's previous poll is over 10 ms old | 1.5% |
| Timers share buckets of up to 1 ms, instead of Netty's heap | 3% of the load generator |
| An API key's digits are checked by a loop, not by a stream | 0.4% |

Not changed:

- BoringSSL's memory is on small pages, since `glibc.malloc.hugetlb` covers only the main arena. With `glibc.malloc.arena_max=1` all of it was on huge pages,
  and the I/O threads took the same 224 ms/s, in one overloaded cluster with 14,000 terminals. So the misses are not those of the TLB.
- Verifying a token is 0.6% of a gateway: three SHA-256 blocks. A cache of 14,000 tokens would take as long in cache misses.
- Netty's pooled allocator cost the same as the adaptive one, in one cluster: 427 against 424 ms/s.
- An HTTP tap takes the event loop about twice as long as a binary one. Its JSON is parsed there, because the request is authenticated before
  its body is buffered. With a tenth of the terminals on HTTP, moving that would take 4% off the loop and nothing off the process.

## What stands in the way

A request and its reply cost the I/O threads about 40 µs. The kernel's `send` and `recv` are 40% of that, BoringSSL 18%, and decoding 7%. The rest is spread
over Netty's pipeline, where no method has 2%. Nearly all of it is the first access to the state of one of 14,000 connections: setting a pointer in
BoringSSL's buffer object, which is the first native access, takes a third as long as the decryption and encryption together. A transport without Netty's pipeline
might save a quarter. A commit cannot go below three waits on this file system.
