# Real machines, up to full scale

All machines were cloud VMs with AMD EPYC processors and 4 GiB per core. Their traffic passes through user-space tunnels
that run on the same cores, and `verify_us` was 40 to 58. docs/full-scale.md has the final figures.

## One-core machines: a message costs more than a signature

With the settings that suit one machine, 2,000/s had a median latency of 60 to 85 ms, and a gateway was 80% busy at 670
payments/s. A guarantor request held 3.4 spends. On a saturated gateway the JVM got about half of the core; the tunnel
processes, interrupts and steal time took the rest.

One committee, at a rising rate. Each row is one run, and the rows differ in more than one setting.

| Gateways, ledger partitions | Gateway batch, terminal flush, shards | Warm-up | Result |
|---|---|---|---|
| 3, 1 | 5 ms, 5 ms, 4 | 90 s | Success 0.91 to 1.0 at 8,000/s; at most 14,700/s accepted |
| 3, 1 | 15 ms, 10 ms, 3 | 70 s | 0.995 to 1.0 at 8,000/s; at most 13,500/s |
| 3, 1 | 25 ms, 20 ms, 3 | 70 s | 0.67 to 0.85 at 8,000/s, but 0.96 to 1.0 at 13,000/s later in the run; at most 17,900/s |
| 6, 1 | 15 ms, 10 ms, 2 | 70 s | 0.98 to 1.0 at 8,000/s; at most 21,600/s, still rising |
| 6, 2 | 15 ms, 10 ms, 3 | 160 s | 0.9998 at 10,000/s and 0.993 at 13,000/s |

- **Wrong guess: larger batches are the cure.** They helped less than time did. The third row improved as its rate rose,
  because the optimizing compiler was still taking 5 to 33% of each core two minutes into the load.
- **The gateway is the limit,** at 3,000 to 5,000 payments/s per core, since every payment enters it once and leaves it
  for three guarantors, a peer, two watchtowers and the ledger. Guarantors were about half idle.
- A single ledger partition on one core was 95% busy at 13,000/s.
- Three shards per committee line up with three or six gateways, so a gateway talks to one primary of each operator.

## Three sites: two defaults assume a local network

The rehearsal had 3 committees, round trips of 10, 20 and 30 ms, one-core guarantors and four-core gateways. It had no
violation, but its success ratio was only about 0.99 between faults, with a median of 97 to 137 ms.

1. The gateway starts to limit payments in flight at a latency of 100 ms. That was now the usual latency, so the limit
   always applied and refused part of each burst.
2. The terminal hedges after 100 ms, from a budget of 10% of its taps. Ordinary taps used up that budget, and gateways
   accepted about 20% more requests than there were taps.

The full run changed four things at once, so their separate gains are not known: `target_latency_millis` 150,
`min_payments_in_flight` 2,048, a terminal hedge delay of 150 ms, and two cores per guarantor. Whether one-core guarantors
suffice with the first three was not measured.

The median fell to 87 ms and the success ratio rose to 0.99992. The same machines then carried 240,000/s with the same
latency and 24% less CPU per transfer, because batches are formed by time and so doubled in size.

## What remains

- **Completing reversed taps after an outage is too slow.** After the 32 s loss of a site, 36% of the failed taps came
  back later than two batches and 4% not before the run ended. A 3-committee rehearsal showed the same. The cause was
  not isolated. The candidates are the completion backlog, the drain (which cannot see a remote gateway's queue), and
  hot wallets whose oldest unvoted gaps the guarantors close.
- **p99 is 150 ms between sites.** It was the same at half the rate, so it is not queueing. A tap makes three round
  trips of up to 30 ms (terminal, guarantors, outbox peer), waits for two batch timers and four fsyncs in sequence, and
  for the hedge delay when a guarantor is late.
- **A site's loss stops every committee that has two operators there and one more faulty.** Five operators in three
  sites leave no slack; five sites would.
- The machine faults of the full run began 115 s into the measured interval, because the fault plan was started late.

## A lead on the slow return of failed taps

`CompletionWindow` grows only while a round trip takes under 100 ms, a constant. Across the three sites the median payment took
87 ms and one operator answered 400 ms late, so the window probably stayed at its minimum of 32 kB. That would be a third
default that assumes a local network. This comes from reading the code and has not been tested.
