# Real machines, up to full scale

All machines were cloud VMs with AMD EPYC processors and 4 GiB per core. Their traffic passes through user-space tunnels
that run on the same cores, and `verify_us` was 36 to 58. [The measurements of the first release](measurements-of-the-first-release.md#on-real-machines) have the final figures.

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

The full run changed four things at once, so their separate gains are not known: a latency target of 150 ms for admission,
`min_payments_in_flight` 2,048, a terminal hedge delay of 150 ms, and two cores per guarantor. Whether one-core guarantors
suffice with the first three was not measured.

The median fell to 87 ms and the success ratio rose to 0.99992. The same machines then carried 240,000/s with the same
latency and 24% less CPU per transfer, because batches are formed by time and so doubled in size.

That run (6ff9d82; 336 machines, 740 cores) carried 120,300/s for 600 s with a success ratio of 0.99992 and a p99 of 151 ms, and
240,600/s for 80 s. Its machine faults began 115 s late. After a site was cut off for 32 s, 148,065 of 406,450 failed taps came back
later than two batches and 16,663 not at all. The admission and hedge defaults and the return of failed taps have since been
changed, and no run below overrides a gateway or terminal setting.

## From a p99 of 150 ms to below 100 ms

One committee at 20,000/s, with two-core guarantors and one gateway and one load generator in each site. The round trips are A to B
10 ms, B to C 20 ms and A to C 30 ms. One run each; each row includes those above it.

| Change | p50 / p99 ms | Guarantors' CPU, µs |
|---|---|---|
| ebfab54, with each load generator in its gateway's site | 78 / 145 | 294 |
| ZGC and a pre-touched heap (e3c6ea2) | 66 / 135; 65 / 112 later in the run | 298 |
| Vector verification in every JVM (3a45027 with the fix) | 67 / 119 | 262 |
| Batches, the outbox peer and hedges follow the measured round trip; cheaper verification (c1da436) | 52 / 81 | 185 |

The mean latency in ms at 20,000/s, by the gateway's site:

| Part | ebfab54: A, B, C | c1da436: A, B, C |
|---|---|---|
| Batch delay, validation and quorum | 43, 48, 53 | 25, 25, 34 |
| of which the round trip to the third-nearest operator | 10, 10, 20 | 10, 10, 20 |
| of which the guarantor's commit on three nodes, with a 2 ms fsync | 9 | 5 |
| The outbox's second copy | 18, 16, 29 | 13, 12, 23 |

The terminal adds 7 to 12 ms: its two log writes, its 2 ms flush interval and the hop to the gateway. A round trip through the
tunnels inside one site takes about 2 ms.

- **Collector pauses.** G1 stopped a guarantor for 30 to 110 ms every 4 s. With a pre-touched heap, huge pages and a 32 MB young
  generation the median pause was 6 ms. But in that configuration a gateway whose ledger lagged paused for up to 1.8 s, so ZGC was
  chosen; its threads take about 4% of the CPU. ZGC later gave back the memory that it had touched, which `-XX:-ZUncommit` stops.
- **Half of the JVMs never used vector verification.** On identical processors, the validation threads took either 18 to 29 µs or 53
  to 64 µs per signature. The first guess was slow machines. A flight recording showed that the slow JVMs still ran the warm-up
  thread: its delay grew from the first round, so the code was never compiled. With a short delay, all 16 JVMs that were
  checked switched within 2.7 s.
- **The batcher took distance for congestion.** It waited 25 ms whenever three batches were unfinished, which across sites was
  always.
- **The outbox asked its peers in a fixed order,** and hedged after 25 ms, which is less than the longest round trip.
- **The operator selector kept a distant operator** for minutes after a pause of a near one, and its hedge delay learned the pauses.

## Machine sizes

| Role | Tried | Result |
|---|---|---|
| Guarantor | One core, b11b5ee | Success 1.0 at 20,000/s, at most 50% busy, p99 114 ms. Not used: a million locks took up to 1.5 GB of its 2.4 GB heap, and a full-scale node holds more than twice as many |
| Gateway | Two cores | 43 to 56% busy at 20,000/s, which leaves too little for a failed peer's share. Three were used |
| Ledger primary | One core, ebfab54 | 83 to 100% busy at 20,000/s, and one fell behind. Two were used; a mirror has one |
| Watchtower | One core for 30,000/s | 45% busy. The 24 became 12 |

## Rehearsals with three committees

Each committee had a faulty operator, and the machine faults were about four times as dense per machine as at full scale.

| Commit, gateways | 30,000/s | 60,000/s | A site cut off for 32 s |
|---|---|---|---|
| b11b5ee, each group over three sites | 0.99933, p99 130 ms | 0.99957, p99 136 ms | Site B: two committees stopped. All 80,629 failed taps returned within two batches |
| c3ee000, each group in one site | p99 52 to 101 ms | p99 52 to 216 ms, mostly below 100 | Site C: the committee whose gateways were there failed for 11 s |

The second row gives the range over the load generators' 10 s intervals. Its cluster was released before the drain had ended, so
**its history was not checked**.

- The first row's late taps came mostly from a restarted gateway, which gets its whole share before its code is compiled.
- **A terminal did not leave a silent gateway group.** All three attempts of a payment went to members of the group, and a gateway
  was suspended only when another answered or its connection timed out. Since 0f4ba9b the third attempt goes to the next group.
- With three load generators per committee, funding took 159 s, because each discards two thirds of the keys that it generates.
  Four of the nine began with almost no warm-up.

## The full run

There was one attempt, at aa0b4e1, and [the measurements of the first release](measurements-of-the-first-release.md#on-real-machines) have its figures. It reached a p99 of 73 ms at 120,300/s and 88 ms at
240,600/s. 186 of 72 million and 1,551 of 144 million attempts missed 300 ms.

Gateway groups were placed in one site each. Spread groups had a p99 of 81 to 95 ms with one committee, but 136 ms in the rehearsal
with faults. **They were not run at full scale, and would probably miss 100 ms there.**

- A ledger primary was calculated to need 7.9 GB at the end, and the volume on which power loss can be simulated has 8 GiB. The
  primaries therefore ran on the other volume. They reached 7.0 GB after 1,200 s.
- Each load generator's history took 5.8 GB. The drain, the export and the check took about 7 minutes together.
- The committee with the convicted operator had a p99 of 124 to 213 ms in most 10 s intervals from second 870 to 1,030, without a
  late tap. It has only one spare operator. The cause was not isolated.
- With site B cut off, the terminals of its gateway groups lost about 1 s, against 11 s in the rehearsal.
- A site's loss still stops every committee that has two operators there and one more faulty. Five operators in three sites leave
  no slack; five sites would.
- The comparison of 1 and 12 committees on one-core machines was not repeated on this code.
