# Flow control for separate terminals

[One admission rule](admission-rule.md) has replaced this design. It replaced the design in [gateway-overload.md](gateway-overload.md). The [collapse](separate-terminals.md) had three causes:

1. Requests waited in sockets and in the event loop's queue, where admission control did not see them. The gateway then worked on
   payments whose terminals had already given up.
2. A terminal sent more when it failed: three hedges, then reversals on every timer.
3. Each terminal estimated the overload from its own failures. A gate sees one or two taps a second, too few to estimate anything.

## Design

| Question | One answer | Replaces |
|---|---|---|
| How old is a request? | The kernel's arrival time, from `TCP_INFO` | The time at which the event loop read it |
| Where do payments wait? | `PaymentQueue`, one for each committee, newest first | The batcher, the admission limit and a queue of batches |
| How many run at once? | `PaymentWindow`: throughput times 60% of the deadline, only while a batch is late | `AdaptiveLimit`, which also shrank on slow links |
| How many taps do terminals take? | `LoadAdvisor` in the gateway, and `TapThrottle` obeys | `OverloadThrottle` in each terminal |
| What follows silence? | One hedge, then one probe for each gateway, and no taps until a probe is answered | Three hedges for every tap |
| When are failed taps repaired? | One request in flight for each terminal; the gateway's reversals and completions yield to payments | Unbounded repetition |

A tap that a terminal refuses costs nothing. A tap that a gateway refuses is cheap to refuse, but its reversal and completion
need a ledger call, an outbox entry and a vote round. So "a failed tap causes no more load than a good one" holds only because most
failed taps never leave the terminal, and because the repair of the others waits for spare capacity.

## Wrong guesses

| Guess | What happened | Now |
|---|---|---|
| The window is the payments accepted in the last target latency | It oscillated: one batch filled it, and each stage was idle most of the time | An average over three targets, and at least three batches |
| Multiply the advice by the success ratio | It overshot to the floor, because a gate hears new advice only with its next reply | A terminal states the share that it followed, and the correction applies to that |
| Advice can simply lapse | Its lifetime became the least time to recover | A throttled Java terminal asks again every 600 ms, a TypeScript one at its next tap |
| Admit reversals at a fixed low rate | Terminals repeated them, which cost more than doing them | The rate falls only while payments wait |
| Lower the advice gradually after the first failures | No gain | Removed |
| Delay a 503 for terminals that ignore advice | It helps, but the delay was first counted as queueing time | The delay is outside the measurement |
| Advice speeds up the recovery from a pause | At 20,000/s it took 4 to 5 s with advice from 0.8 s after the pause, and 4 s with advice of at least 60%. The shoppers' retries ended by themselves in 2 s, and terminals were still throttled | No advice for 3 s. The price is a slower recovery near capacity |
| Terminals may reverse while every gateway is silent | Those requests joined the backlog of the pause | Java terminals spread them over 9 s. This was not measured by itself |
| Reversals get a share of the payments in flight | On starved machines with few payments, 60 to 240 taps a second were returned, and missed their deadline | The share is that of at least the least window |
| HTTP terminals reverse one tap at a time | A final reversal takes half a second, so a backlog took minutes | `POST /v1/reversal-batches` |

`FlowControlTest` runs 300 production terminals against gateways whose simulated work costs CPU. It found that a gateway-bound
overload is much harder than a guarantor-bound one: refusals, reversals and payments then compete for the one thread that decides.
If no terminal follows the advice, three times the capacity leaves under a tenth of the goodput; that case is the test's control.

## Results

[Performance](../../docs/performance.md) has the final runs at 20,000/s: two of three were back at 99% within 3 s of a pause, and one took 5 s.
In a profile of the first two seconds after a pause, about 29 of 32 cores were busy. A gateway spent 30% in the optimizing compiler, which
recompiled code that the failures had deoptimized, and at least 12% in the handshakes of HTTP terminals that had reconnected. The load generator
took as many cores as the gateways, for the same two reasons. Gateways now skip the handshake of a connection that its client has closed.
A warm-up that includes such a backlog was not tried.

These single runs, on an idle VM without AVX-512, predate the last changes to the advice and were not repeated:

| Offered | Event | Result |
|---|---|---|
| 40,000/s | None | 99.997%, p99 119 ms |
| 32,000/s | All gateways paused for 3 s | 99% after 9 s |
| 32,000/s | The quorum lost | 99% after 6 s |
| 32,000/s | Every terminal reconnects | 99% after 10 s |
| 150,000/s | None | About 22,000/s accepted |

In the simulation, three times the capacity leaves 78 to 88% of it. That figure varies between runs of one seed, which it should not.
The runs diverge at a vote reply 0.4 s into the overload, and the cause is unknown.

Two further experiments, of one run for each setting:

- A faster release of the advice (gain 1, a recovery step of 0.04, or a target excess of 1.1 with a step of 0.03) gave no consistent gain in the simulation.
- With 6 load threads, the generator's loops were 86 to 96% busy after a pause. With 15 the recovery took over 5 s, and with 9 about 2 s.
  The generator now sizes its threads for the rate in a burst, which gives 9 at 20,000/s.

In the final runs, each cluster started while the previous run drained. No measured interval overlapped another run.
