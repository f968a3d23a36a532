# Separate terminals in the load generator

Shared hosts send large batches over a dozen connections. A real gate has its own connections and retry state, and sends one payment
at a time. The generator must produce that traffic before flow control can be designed for it.

## Decisions

| Problem | Choice | Rejected |
|---|---|---|
| Client logic | One production `TerminalHost` for each terminal, on a shared event loop. `ClientNetwork` gives it its own connections | A model of the SDK would miss the next change to it. An environment each needs 14,000 threads |
| 14,000 logs | Each write waits for the fsync of one file per thread. A terminal's live records stay in memory for its restart | A file each measures the generator's disk |
| 42,000 sockets with a limit of 20,000 descriptors | Child processes, each with wallets of every key range, write into one history | Workers own key ranges, so each terminal would use one gateway |
| Taps that overlap at a terminal | The SDK's batch is split into one request per payment | Waiting for an idle terminal closes the loop |
| `requests_per_tap` | Counted as the generator writes them | Gateway counters restart with the node and include attacks |

## Measurements

Single runs on a shared 32-core AMD EPYC virtual machine. Servers and generator ran on 16 cores, 3-of-5, with 5 s batches and a 2 s tap
timeout. The load average is that of the whole machine. The workloads are in `workloads/recovery/`.

| Workload | Conditions | Load | Result |
|---|---|---|---|
| `gateway-pause` | 14,000 SDK terminals at 12,000/s, one node per operator; all gateways paused for 3 s | 24 to 29 | 0% in both later 10 s windows, until the run's end 24 s after the pause. Stopped in the drain, so unchecked |
| The same | 4,000/s | 50 to 62 | 0% for 7 s, and 100% again 10 s after the pause. 3.87 requests per tap over 35 s, 29,374 reversals, no violation |
| `rising-rate` | The same terminals; 4,000 to 16,000/s | 47 to 64 | 100% in each phase, p99 35 ms at 16,000/s, 1.0 requests per tap. The phases above 16,000/s were not run |
| The same | Four nodes per operator; a warm-up of 40 s to 4,000/s | 75 to 94 | 8% in the first 10 s, then under 1%. With a 300 ms timeout and 8,000/s (load 44), nothing was accepted |
| `distant-quorum-loss` | Shared host, 1,000/s, 18 ms links, 300 ms timeout, 8 cores | 59 to 63 | 97 accepted a second to the end, at p50 163 ms. The terminal refused 51,105 taps. Its throttle had already engaged in the warm-up |

`gates.json` itself, at 8,000/s on 28 cores with nothing else on them, collapsed in its warm-up and accepted no tap in the first 50 s of the measured
interval. It was stopped after about 3 minutes of draining, so its history was not checked.

`cold-start`, `gateway-restart`, `idle-http` and `mass-reconnection` have no usable measurement yet.

- With 29 cold JVMs, separate terminals collapse the network during the warm-up, and it does not recover. That is why most of these
  workloads have one node per operator. Remove that key once a cold network survives.
- In a collapse the generator saturates too: at 12,000/s accepted taps took 3.2 s at the median, which is more than their timeout. Real gates would
  send more. Raise `load_threads`, and check `max_generator_lag_ms`.
- CPU per transfer in the rising run was 200 µs in the gateways, 170 in the guarantors, 50 in the ledger and 299 in the generator.
  At that cost the generator alone needs 18 cores for 60,000/s. In a collapse, 47% of its loop is sockets and TLS, and 12% timers and the dispatcher's 5 ms tick.

## A gateway's event loop

    jcmd PID JFR.start settings=none +jdk.CPUTimeSample#enabled=true +jdk.CPUTimeSample#throttle=5ms \
      +jdk.CPUTimeSample#stackTrace=true duration=6s filename=gateway.jfr

| Innermost frame | Healthy at 12,000/s (605 samples) | Collapsed at 8,000/s (1,406 samples) |
|---|---|---|
| Socket writes, with loopback delivery | 21% | 33% |
| TLS | 17% | 21% |
| Socket reads and `epoll_wait` | 7% | 11% |
| Netty and framing | 16% | 18% |
| Hashes and signatures | 9% | 3% |
| Codecs and protocol types | 8% | 9% |
| Payments, votes, group state and outbox | 19% | 1% |
| Settlement and other | 3% | 4% |
| The loop's use of one core | 50% | 88% |

The healthy loop spends about 125 µs on a payment, which puts three gateways' limit near 24,000/s by extrapolation. Three fifths of that is
transport, which other threads could do. In the collapse transport takes over four fifths, so cheaper refusals would not end it: terminals must send fewer requests.
