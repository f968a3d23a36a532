# Yielding to payments

This changes [refusing-only-for-a-queue.md](refusing-only-for-a-queue.md). [The manual](../../docs/gateway.md#overload) describes the result.

## Problem

A gateway that had tipped over stayed there. The simulation did not show why, so I ran real processes: 1-of-1, with three gateways on two cores, the other nodes on a third, and the generator on three more. It had 1,500 separate terminals, a tenth of them on HTTP,
and the retries of `overload.json`. The nodes ran only the first-tier compiler, because the optimizing one took half of their CPU time for longer than a run. That set-up carried 2,000 taps a second, with failures in the bursts.

| Finding | Evidence |
|---|---|
| The [advice never began](../bugs/advice-was-not-a-number.md) | It was 100% while every tap failed |
| Handshakes filled the I/O thread | 103 of its 173 samples. An HTTP terminal whose request times out opens another connection |
| HTTP requests shared the queue of running payments | They had 120 samples of the event loop, and the SDK's payments 33, with a tenth of the terminals |
| Control messages outnumbered payments | Under advice, a gateway got 300 payments, 550 renewals and 300 requests for reversals a second. Those had 1.3 reversals each |
| The advice steered by eight times the sockets' wait | It throttled while accepted payments took 50 ms |
| The advice outlasted its cause by 3 to 6 s | Its probe led the throughput by 5 to 25%, and waited for the terminals at each step |

## Design

- Each port starts eight connections at a time. While the loop is saturated, their handshakes get a quarter of one thread.
- HTTP input waits with the other new requests.
- `ReversalWindow` limits the open reversals while the loop is saturated. A request waits 0.7 s before it is refused, and always gets two reversals admitted, because a message costs as much as a reversal.
- A terminal sends rounds of several reversals to a lane of its own, and a gateway keeps the reversals of a lane that has refused some.
- Renewals follow a refused tap, and their rate follows the share.
- The measured latency bounds the delay by which the advice steers. Without a surge, the advice leads the capacity by up to 150%.

The second target delay for a recovery, the tracking of the queue's peaks and the countdown of renewals are gone. The window, the pacing of handshakes, the lead and the [rising floor](../bugs/longer-distance-counted-as-a-queue.md) are new, so **the number of mechanisms did not fall.**

## Results

**Real processes, one run each, on a machine that other work shared.** The overload lasted 10 to 12 s, and batches took 1.5 s unless stated. Other changes to returns and hedges landed between the rows, and the runs did not alternate.

| Version | Offered/s | Goodput/s | Afterwards |
|---|---|---|---|
| Before | 8,000 | 8 | No tap in 10 s; late returns |
| Paced handshakes and the window, still without advice | 8,000 | 59 | 0.06 after 10 s |
| With advice | 8,000 | About 100 | The advice ended after 10 s |
| With the HTTP queue, the measured delay, the lead and deferred refusals; 80 handshakes a second | 6,000 | 502 | 0.99 in the third second |
| With fewer renewals; 32 handshakes a second | 6,000 | 1,214 | 0.99 in the sixth second |
| With earlier returns | 6,000 | 771 | 0.99 in the seventh second |
| The same with batches of 30 s | 6,000 | About 1,800 accepted, late ones included | The advice ended after 1.5 s |

The final pacing of handshakes has no valid run. In its only one, other work took the cores, 57% of the taps failed before the overload, and 393 returns were late.

**`TerminalFleet`,** at three times the capacity for 10 s. The columns give the goodput as a share of the capacity, and the success in the third second afterwards.

| Case | Before | After |
|---|---|---|
| Gateway-bound, two and three seeds | 0.86 to 0.87; 0.90 to 0.92 | 0.87; 0.996 to 1.0 |
| The same with the intervals of 30 s batches, one seed | 0.93; 0.993 | 0.92; 0.999, but 0.94 in the next second |
| A fifth of the terminals ignore the advice, three and two seeds | 0.32 to 0.81; 0.002 to 0.84 | 0.71 to 0.78; 0.86 to 0.95 |
| All ignore it | 0; 0 | Below 0.1 |
| One of three lanes at 40% of its capacity for 6 s: success in the third and fourth seconds | 0.70, 0.78 | 0.90, 0.98 |
| All gateways pause for 3 s: success in the third second | 1.0, one seed | 0.91, 1.0 and 1.0 |
| The gateways lose half of their capacity: goodput, with 1 s and 30 s intervals | 0.62, 0.72 | **0.41**, 0.69 |

## What failed

| Attempt | Result |
|---|---|
| Refuse the window's excess at once | Terminals repeated requests of one reversal, which cost more than the reversal |
| A fixed 32 handshakes a second | A reviewer (a model) starved another merchant's new connections with one pipelining client, whose wait for its own connection counted as saturation |
| Delay a terminal's first reversal by up to 2.5 s | A goodput of 0.88 to 0.92, not 0.87, but a failed tap's money was no longer back within a second |
| Replace renewals by one tap in each second | As good with 300 terminals. With a tap every 0.6 s the goodput fell to 0.57, and it would with as many terminals as the capacity |
| A lead during a surge too | Terminals that follow 1 to 2 s late then overshoot |
| Count the window's refusals as held reversals | Returns became overdue, and the goodput fell to 0.36 with a fifth ignoring the advice |
| Advise after 0.3 s of queue also after a pause | The third second's success fell from 1.0 to 0.93 |

## What stands in the way

- **The onset.** The first second gives 0.2 to 0.35 of the capacity, and the second 0.7. From the fifth it is 0.97.
- **Terminals that all ignore the advice** send 7.3 requests for each unit of capacity, with their retries. A refusal costs a fifth of a payment in the simulation, so reading and refusing needs 1.5 gateways. Each such tap also needs a return within the deadline.
  No order of work inside the gateway can give 0.9.
- **All servers on one core, with 590,000 reversals waiting,** had a success of 0.87, 0.61 and 0.45 at 300 taps a second, 15 s after the overload. The tester had 0.70 on another machine. The window was near its least size, so the backlog fell by only 100 to 500 a second.
  Compilers took up to half of the core, but the last of those runs had no optimizing one. In two more runs, that core failed 2% of the taps without any overload. The remaining cause is unknown.
