# Sockets and TLS on several threads

With one payment in each request, a gateway's event loop spent most of its time on reads, TLS and writes. I/O threads now do those and
decode the requests. The event loop gets them in a queue of their own, so that the replies of guarantors and peers never wait behind new work.
Payment state stays on one thread and needs no locks.

Single runs of `gates.json` with every role and the load generator on 20 cores of a shared AMD EPYC VM:

| I/O threads | Least time between polls | Batch interval | Generator's log interval | Result |
|---|---|---|---|---|
| 8 | 1 ms | 20 ms | 1 ms | 12.5 cores at 15,500/s; collapsed at 20,000/s |
| 3 | 2 ms | 30 ms | 5 ms | 10.3 cores at 20,000/s |

The four settings changed together, so the table does not separate their gains. Their common cause is the wake-up: a thread that
sleeps after each request pays for a context switch and a cold cache each time. `PacedIoHandler` therefore lets requests collect between polls.

A gateway's profile in the second run was flat: socket writes 12%, TLS 9%, validation 9%, decoding 4%, reads 2% and `TCP_INFO` 1%.

Accepting on an I/O thread let handshakes overflow the accept queue in a mass reconnection, so the event loop accepted; now [a thread of its own](../measurements/capacity-on-separate-gates.md#one-accept-per-poll) does. It refuses
connections near the limit of file descriptors, which the logs need too.

The pacing described here was [replaced](wake-ups.md): only the sockets of terminals are polled at intervals now.
