# Where the time goes at full size

## The question

One machine cannot run 60 operators at more than a few thousand taps a second. So: at which rate does the code stop carrying
36-of-60 with 40 million wallets on the planned fleet, which role and thread fills first, and in which stage does a tap wait?
Does the harness set up a run of that size in the extrapolated time?

## Method

The fleet had 285 machines with 948 cores: 240 guarantors and 12 ledger nodes with 3 cores, 18 gateways with 6, six watchtowers with 2, and nine
load generators with 8. The three sites had round trips of 10, 20 and 30 ms. All were AMD EPYC VMs without AVX-512, and their traffic passed through
user-space tunnels on the same cores. The workload was `workloads/multi-host/carvel.json` with rising rates and without machine faults.
`scripts/sample-machine.py` ran on each machine, and `scripts/summarize-machines.py` made the tables. One node of each role ran async-profiler.

## The limit

| Limit of this hardware | How it was counted |
|---|---|
| A tap: 35 to 55 ms | The 36th usable operator is in the second-nearest site or the farthest: 10 to 30 ms. The second copy of the certificate takes a round trip to the nearest site: 10 to 20 ms. Four fsyncs in sequence take 1.5 ms each, and three round trips inside a site 2 ms each. The payment ID's round trip can overlap with the votes |
| Guarantors: about 700,000/s | 36 votes for each transfer, at about 20 µs on a primary and 3 µs on each backup, on 720 cores of which the tunnels and the hosts take a quarter |
| Gateways: about 250,000/s | 36 entries of 263 B are 9.5 KB for each transfer. A gateway's tunnel took 0.8 of its one core for 93 MB/s, so 18 gateways send about 2.4 GB/s |

## Before the speed work (623cd7ad)

| Run | Offered/s | Accepted/s | Success | p50 / p99 of accepted taps, ms |
|---|---|---|---|---|
| 1, with 100 races a second | 30,000 and 60,000 | **0** | 0 | |
| 2, without cheating senders | 20,000 | 12,100 to 14,500 | 0.34 to 0.45 | 175 / 300 |
| | 40,000 | 14,000 | 0.17 | 208 / 305 |
| | 60,000 | 10,500 | 0.08 | 200 / 305 |

So the better run reached 6% of the limit, with a tap at four times its limit. Both were stopped early, so **neither history was checked**.

| Phase | Half of the machines | 90% | The last |
|---|---|---|---|
| Start until ready | Not recorded | | 60 s |
| Funding 40 million wallets, runs 1 and 2 | Not recorded | | 160 s and 137 s. Each partition's primary was the limit, with 140 to 190 s of CPU in run 1 |

Run 2 at 20,000/s. Each cell gives the median, the 90th percentile and the highest machine, in percent:

| | Gateways | Ledger | Guarantors | Watchtowers | Generators |
|---|---|---|---|---|---|
| Computing in Java, of all cores | 21 / 22 / 22 | 24 / 50 / 57 | 19 / 23 / 28 | 9 / 11 / 11 | 13 / 16 / 16 |
| Sending: tunnels, interrupts and the sampler | 22 / 23 / 23 | 11 / 18 / 21 | 11 / 14 / 18 | 12 / 13 / 13 | 11 / 11 / 12 |
| Withheld by the host | 4 / 16 / 33 | 1 / 4 / 6 | 2 / 19 / 50 | 0 / 5 / 5 | 4 / 11 / 13 |
| Idle with a disk request pending | 1 / 1 / 1 | 0 / 1 / 1 | 4 / 4 / 5 | 0 / 0 / 0 | 3 / 3 / 3 |
| Idle | 52 / 56 / 60 | 63 / 90 / 90 | 62 / 80 / 95 | 78 / 82 / 82 | 69 / 73 / 78 |
| The busiest thread, of one core | **85 / 87 / 94** | 22 / 37 / 38 | 24 / 29 / 36 | 12 / 16 / 16 | 12 / 14 / 15 |

| Stage of an accepted payment at its gateway, ms | Mean | p50 | p99 |
|---|---|---|---|
| Arrival until the event loop | 10 | 5 | 58 |
| Waiting for a batch | 14 | 14 | 41 |
| Validation | 8 | 5 | 44 |
| Quorum | 47 | 46 | 88 |
| Waiting for the payment ID after the quorum | 30 | 19 | 138 |
| Outbox | 52 | 47 | 138 |

**The machines mostly waited, for 18 threads.** Terminals did not route by key, so each batch of 27 payments was split over six shards. A gateway made 7,000 requests a
second, and its event loop spent 44% of its time verifying their roots. A peer's outbox copy and its agreement to a payment ID queue on that same loop,
which is why the slowest taps were slow in those two stages and not in the quorum. The gateways whose hosts withheld the most were the slowest peers.

The ledger received 1,200 bundles a second with two certificates in each, and spent 58% of its time on their roots. A guarantor did 560 fsyncs a second for five spends per request.

### Why run 1 accepted nothing

I had expected the races to be noise: 100 a second beside 120,000 taps. With 56 payments a second, a gateway's loop was already 62% busy, and the ledger's
primaries and the watchtowers were saturated within 10 s of the first race.

- A release submitted all its statements again with each further one. With 60 operators that is up to 24 submissions and 1,100 single verifications in the ledger.
- Each statement was also verified singly at the gateway, and reported in a message of its own to two watchtowers, which verified it singly.
- Once taps failed, each became a completion that asked all 60 operators. When the ledger was late, each completion became a release, which was retried without a backoff. A gateway then sent 93 MB/s and accepted nothing.

A release now handles the answers of each 100 ms together, with one signature batch, one report and one submission. In `GatewayReleaseTest`, 60 answers that arrive
1 ms apart make two submissions. The price is up to 100 ms for a release while an operator is silent.

## One lane

The question: with lanes, does one gateway group carry its 20,000/s at 36-of-60 with its share of the races, and how far above that? The gateways' tunnels and the
round trips decide this, so one machine cannot answer it. The smallest fleet has each operator's three nodes on one machine with 3 cores: 70 machines with 220 cores.

### First run (01aa0e0c)

It had lanes, tallies for each batch, compact bundles, settlement by receipt and the new admission rule, 3 million wallets and 17 races a second.

| Offered/s | Accepted/s in each 10 s | Success in each 10 s | p50, ms |
|---|---|---|---|
| 10,000 | 8,700 to 10,000 | 0.73 to 0.998 | 102 to 144 |
| 20,000 | 13,100 to 20,300 | 0.38 to 0.995 | 122 to 166 |
| 30,000 and 40,000 | 7,000 to 20,800 | 0.07 to 0.45 | 173 to 237 |

Hosts withheld 25 to 55% of the gateways, the ledger's primary and the generators for 10 to 30 s at a time, and the worst intervals at 10,000/s coincide with that.
The drain did not finish in six minutes, so **this history was not checked either**. The run showed two faults that no smaller test had.

**Stuck races were probed in a loop.** A spend whose release needs the dead operator's statement stays listed, and spends with the same obstacle are meant to share one probe a second.
But the obstacle was the set of operators that had answered when the vote round became hopeless, which at 60 operators differs every time. So each spend had a group of its own, which every gateway
probed at once, and each probe made a new group. After a minute each gateway started 200 releases a second: about 40% of its bytes and of its workers' time, and a third of the ledger's.
The obstacle is now the set of operators that gave statements. With 20 such spends at 18-of-30, `GatewayReleaseTest` counted 1,304 statement requests for each operator in 20 s before, and at most 25 after.

**Returns stalled after the overload.** The ledger's list of voided spends was full. Terminals repeated 6,600 reversals a second, which kept the ledger slow, and a slow ledger kept the
gateways' rate of returns at its minimum. Six minutes after the load had ended, 49 taps a second returned, and 160,000 had not.

## After the speed work

The question: does the whole fleet now carry six times one lane, and does it recover from the peak and from machine faults? How long do the drain and the check take?

### Run 3 (00434d11)

It had all of `carvel.json`'s attacks, dishonest operators and 40 million wallets. The ledger's machines had 6 cores and the watchtowers' 4, so the fleet had 996. Guarantors and gateways
started with 3 GiB of heap and the ledger with 4, as the operator guide advises for a large table. The last phase had three power losses, a paused gateway, a split and a move.

| Offered/s | Seconds | Accepted in time, per second | Success | Best and worst 10 s | p50 / p99, ms |
|---|---|---|---|---|---|
| 60,000 | 40 | 58,700 | 0.949 | 0.997, 0.84 | 89 / 274 |
| 90,000 | 40 | 86,500 | 0.922 | 0.995, 0.74 | 94 / 264 |
| 120,300 | 80 | **110,600** | **0.814** | 0.985, 0.51 | 120 / 303 |
| 60,000, with machine faults | 120 | 56,600 | 0.864 | 0.999, 0.57 | 112 / 279 |

Retries count as attempts, so the success is lower than the share of the offered rate that was accepted. The checker read 27.7 million taps, 28,487 races and 787,000 conflict probes. It found nothing unsettled and one
kind of violation: **35,422 of 3.56 million failed taps returned one batch late.** The run reached 44% of the gateways' limit, with a median tap at twice its limit.

| Phase | Half of the generators | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Funding | 119 s | 122 s | 132 s | The partitions had all locks within 10 s of each other; the last generator's host withheld 40% of it soon afterwards |
| Drain | 224 s | 224 s | 224 s | All wait for the first generator. It waited for the returns, and then for two 30 s batches |
| Export and check | 30 s | 31 s | 31 s | |

At 120,300/s. Each cell gives the median, the 90th percentile and the highest machine, in percent:

| | Gateways | Ledger | Guarantors | Watchtowers | Generators |
|---|---|---|---|---|---|
| Computing in Java, of all cores | 25 / 27 / 28 | 10 / 21 / 26 | 26 / 34 / 40 | 15 / 19 / 19 | 27 / 31 / 36 |
| Sending: tunnels, interrupts and the sampler | 23 / 26 / 26 | 6 / 7 / 7 | 9 / 11 / 13 | 7 / 9 / 9 | 15 / 16 / 17 |
| Withheld by the host | 5 / 12 / 19 | 3 / 14 / 19 | 4 / 17 / 53 | 9 / 20 / 20 | 13 / 21 / 22 |
| Idle with a disk request pending | 1 / 1 / 1 | 0 / 1 / 1 | 2 / 2 / 3 | 0 / 0 / 0 | 2 / 2 / 3 |
| Idle | 44 / 50 / 55 | 75 / 91 / 92 | 57 / 73 / 89 | 68 / 80 / 80 | 42 / 48 / 63 |
| The busiest thread, of one core | 47 / 49 / 50 | 21 / 55 / 72 | 42 / 53 / 67 | 37 / 47 / 47 | 28 / 31 / 37 |
| Sent, MB/s | 125 / 143 / 170 | 5 / 9 / 11 | 7 / 11 / 13 | 4 / 5 / 5 | 10 / 15 / 15 |
| CPU of all machines for a transfer, µs, in the calmest 30 s | 211 | 73 | 1,532 | 27 | 148 |

| Stage of an accepted tap in the whole run, ms | p50 | p99 | It waits for |
|---|---|---|---|
| The generator's lag | 1 | 90 | A starved generator |
| The terminal's intent | 5 | 38 | The log that a generator's terminals share |
| Arrival | 0 | 11 | |
| Batch | 11 | 40 | The next batch, 20 or 40 ms after the last |
| Validation | 2 | 13 | |
| Quorum | 49 | 97 | The 36th of 39 operators: up to 30 ms of round trip, and a commit on three nodes |
| Payment ID | 0 | 32 | |
| Outbox | 18 | 68 | The round trip to the nearest site, and its fsync |
| The terminal's acceptance | 4 | 41 | The shared log |

**Why the slowest taps were slow.**

1. **Starved generators.** Hosts withheld 35 to 57% of four generators for 20 to 60 s at a time, and their threads then lagged by up to 640 ms. Those four had 88% of the timeouts. The other five never lagged by more than 74 ms, and timed out on 2 to 4% of their taps.
   A generator that falls behind also has more to do, in reversals and retries. Real terminals share no machine, so this is the harness's fault, but the taps count as failed.
2. **Refusals in calm intervals.** The best 10 s at the peak still lost 1.5%. Gateways refused 20 to 200 payments a second each as `overloaded`, while half idle.
3. **A lane with one dead and one starved gateway.** When a gateway lost power, a peer's host was withholding 55%. The third gateway accepted 2,200/s and refused up to 17,000/s, repeats included, and the network's success fell to 0.57 to 0.81 for 20 s.
4. **Stuck races again.** About 20,000 spends waited for the dead operator. Once an overload had made the operators' answers vary, failed attempts reopened each other's groups, and all gateways together started 2,900 releases a second,
   also two minutes after the load had ended. A partition now allows 24 further attempts a second for refused spends, and eight more for each that returns.

### Run 4

The question: were the generators the main cause? The same cores are divided differently: 15 generators with 7 cores, ledger nodes with 4 and watchtowers with 2, which makes 291 machines with 993 cores.
The rate is the peak throughout, and the machine faults fall into its last 110 s.

**It was far worse** (4e1be0ce). From the warm-up on, it accepted 51,000 to 75,000/s with a success of 0.21 to 0.35 and a p50 of 200 ms, before the machine faults as much as during them.
It was stopped in the drain, so its history was not checked. It did not answer the question, because three things changed at once: the hosts, the ledger's cores and the gateways' share for urgent returns.

| In the first 150 s, percent: median / 90th percentile / highest | Gateways | Ledger | Guarantors | Watchtowers | Generators |
|---|---|---|---|---|---|
| Computing in Java | 29 / 33 / 35 | 16 / 41 / 44 | 26 / 37 / 42 | 46 / 63 / 63 | 25 / 32 / 33 |
| Sending | 21 / 27 / 28 | 8 / 11 / 15 | 9 / 11 / 14 | 12 / 17 / 17 | 17 / 19 / 19 |
| Withheld by the host | **18 / 25 / 40** | 5 / 19 / 19 | 7 / 28 / 57 | 12 / 33 / 33 | 11 / 37 / 42 |
| Idle, with or without a disk request | 33 / 37 / 43 | 71 / 86 / 90 | 54 / 72 / 93 | 20 / 46 / 46 | 47 / 56 / 64 |
| The busiest thread, of one core | 50 / 56 / 59 | 21 / **86 / 93** | 42 / 54 / 65 | 50 / 74 / 74 | 46 / 58 / 60 |

The stages' medians were 21 ms for the batch, 83 for the quorum, 9 for the payment ID and 36 for the outbox. Releases stayed at 12 to 45 a second for a gateway, so the bound on further attempts held.

### What stood in the way after run 4

- **One ledger partition collapsed and did not recover.** In run 4 its event loop was 90 to 98% busy from the first measured second, and a receipt took 13 to 29 s. It settled 417,000 of its lane's 3.4 million accepted payments; the others
  stayed in the outboxes. Two minutes after the load it still settled almost none, and 260,000 voided spends were listed. A profile then had 20% of the loop in guarantors' lock lookups, 19% in signing lock proofs for returns, and 22% in receiving requests.
  My reading, not tested: a late partition publishes no receipts, so 60 operators fall back to lookups, and returns that time out ask for their proofs again. Both keep it late. A second partition settled 2.1 million where the healthy ones settled 4.9.
  The samples later showed that [reversals began it](../bugs/late-partition-stayed-late.md), a minute before any lookup. Certificates must go before queries, proofs must be signed off the loop, and work whose caller has given up must not be started.
- **A slow gateway slows every lane.** It is a home of payment IDs for all of them. With some gateway 40 to 59% withheld in every 10 s, payments waited 10 to 20 ms for their IDs after the quorum, against 0 to 3 in run 3.
- **Failure doubles the load.** Four of five failed taps are tried again, and each also needs a reversal and a return. Once the median tap nears 200 ms, the network stays there.
- **The margin is small on these hosts.** A calm tap takes 105 ms, so a machine at half speed brings its taps near the deadline. Of 105 ms, 49 are the quorum and 18 the outbox, in sequence.
- **Generators share a machine's stalls** among 1,000 terminals, and need more headroom than the 1,000 cores leave them.
- The loss of a site, ten minutes at the peak, and twice the peak have not been run.

## One lane with machine faults and a lost site

The questions, for the smallest fleet again: how long does a withheld machine leave a ready thread waiting, which bounds any design? Do six small generators
fare better than three large ones? And what happens to a lane when a site's servers pause for 60 s? Round trips and separate hosts decide all three.

### Result (f007e6aa)

The lane had 20,050/s, three gateways with 6 cores and six generators with 3. It was stopped in the drain, so **its history was not checked**.

| Seconds | Event | Success in each 10 s | p50, ms |
|---|---|---|---|
| 0 to 30 | None | 0.992 to 0.9999 | 84 to 101 |
| 40 to 45 | A gateway paused | 0.50 | 131 |
| 60 to 72 | The ledger's mirror lost power | 0.95 | 110 to 121 |
| 105 to 154 | A gateway lost power, restarted after 5 s and warmed up | **0.17 to 0.36** | 187 to 235 |
| 170 to 230 | One site's servers paused, the ledger's primary among them | **0.21, falling to 0.001** | 252 to 276 |

**A lane cannot lose a gateway, because of packets.** I had counted the tunnels' cost in bytes. But a generator's tunnel took 25% of a core for 3,300 taps a second and 2 MB/s, and a guarantor's 6% for 20,000 votes and 7 MB/s.
A tap is four TCP packets, since both acknowledgements travel alone, and a packet costs about 15 µs in the one tunnel thread. A gateway's tunnel was 58 to 71% busy at 6,700 taps a second. With a peer lost it was 87 to 94% busy and dropped
133,000 packets, while the event loop was 45% busy. Each survivor then received 10,000 taps but 12,000 to 22,000 payment requests a second, and refused 8,000 to 21,000. Votes and outbox copies wait in the same queue.
So a refusal is not cheap, and the limit of 18 gateways is about 200,000 requests a second, not bytes.

**A withheld machine is slow, but does not stop.** A thread that sleeps for 10 ms woke up late for these shares of the time, in percent:

| Withheld by the host | Samples of 5 s | 2 ms or more | 10 ms | 20 ms | 50 ms | Longest, ms |
|---|---|---|---|---|---|---|
| Under 10% | 855 | 0.25 | 0.01 | 0 | 0 | 27 |
| 20 to 30% | 115 | 4.6 | 0.85 | 0.17 | 0 | 43 |
| 40 to 50% | 100 | 12.9 | 4.3 | 1.3 | 0.18 | 93 |
| 50 to 60% | 20 | 20.2 | 9.9 | 4.6 | 1.0 | 112 |

**The model of an HTTP terminal changed afterwards.** It had one connection to each of three gateways. With 8.6 taps a second, its taps overlap, so by estimate 45% crossed to another site, and it never returned to the nearest gateway after a failure.
It now has a pool of connections and avoids a gateway for 5 s, and the integration guide says so. This changes a tenth of the load, not a server. HTTP terminals had 10.2% of the accepted taps in run 3, so the old model was no cause of its failures.

## Three lanes of half the size

The fleet now has twelve lanes of 10,000/s, to halve each tunnel's packets. The question: with that size, the gateways' weights and the new admission rule, does a lane survive the same four faults? Three lanes are the fewest in which a lane
can spill to two others. With an operator's three nodes on one machine, that machine has the load of a guarantor in the whole fleet.

### Result (4392585a)

**It was worse: a success of 0.3 to 0.7 without any fault**, at 30,000/s on nine gateways with 4 cores, and 0.04 to 0.2 with a site lost. It was stopped in the drain, so its history was not checked.

- It tipped over during the ramp, at 1,000 to 1,600 taps a second for a gateway, while the compilers were still busy, and did not recover in five minutes. The gateways saw 50,000 to 58,000 payment requests a second, and asked 60 to 90 votes for each accepted payment, against 40.
- Payment IDs in other lanes added 10 to 29 ms after the quorum. That put the calm median next to the terminals' hedge delay.
- **Small lanes were the wrong guess.** At 200 taps a second, a gateway's machine already used 1.9 cores and passed 13,000 packets a second, because a batch costs the same messages whatever its size. Without batching, a packet costs the tunnel 35 µs.

## Two lanes

The fleet now has eight lanes of 15,000/s, with gateways of 6 cores. Terminals no longer repeat taps while their lane is slow, and returns wait during an overload. The question: is a slow network now stable, and does it survive the four faults?

### Result (71514906)

It was stable at 30,000/s. The history had nothing unsettled and one kind of violation: **473,157 of 2.77 million failed taps returned one or two batches late**, after the loss of the site.

| Seconds | Event | Success in each 10 s | p50, ms |
|---|---|---|---|
| 0 to 100 | A gateway paused for 5 s, and a ledger mirror lost power | 0.83 to 0.99 | 91 to 115 |
| 105 to 139 | A gateway lost power | 0.78 to 0.87 | 96 to 107 |
| 170 to 230 | One site's servers paused | **0.06 to 0.11** | 250 |

Until the loss of the site, the failures were at load generators whose hosts withheld their CPU. Each generator's success in each 10 s, by that share:

| Withheld | Intervals in the first 170 s | Success in the first 100 s | In the next 70 s |
|---|---|---|---|
| Under 10% | 85 | 0.9997 | 0.9988 |
| 10 to 40% | 37 | 0.96 to 0.9997 | 0.70 to 0.99999 |
| 40% or more | 31 | 0.79 to 0.81 | 0.47 to 0.94 |

Without the site, exactly 36 operators count, so every vote waits for the slowest. Two operators on hosts that withheld 50 to 58% took 110 to 146 ms, where the others took 15 to 65.

**This fleet flatters the guarantors.** An operator's three replicas share one machine, so a commit waits for one host and not for the slowest of three, and 3 million wallets need no standby copies.

## Run 5: ten minutes at the peak

The question: does the whole fleet, with eight lanes, hold the first phase of `carvel.json` as shipped, with all its faults, and is its history right? Only it has 40 million locks, checkpoints, standby copies and all lanes' homes of payment IDs.

### Result (a1f10ca6)

The fleet had 310 machines. The servers had 908 cores, and I gave the 30 generators 6 cores each, which made **1,088 and so exceeded the target's 1,000**.

**The success fell from 0.85 to about 0.25 within seven minutes.** At 450 s a generator ended the run, because a late ledger partition had refused its poll of races for three minutes. So **the history was not checked**.

| Seconds | Accepted/s, late ones included | Success in each 10 s | p50, ms | Quorum, mean in ms |
|---|---|---|---|---|
| The ramp, at 70,000 to 85,000/s | | Not recorded | | 47 |
| 0 to 50 | 113,000 to 119,000 | 0.78 to 0.89 | 146 to 178 | 70 to 91 |
| 50 to 280 | 80,000 to 116,000 | 0.39 to 0.88 | 158 to 230 | 83 to 137 |
| 280 to 440 | 37,000 to 91,000 | 0.14 to 0.49 | 200 to 252 | 120 to 137 |

From 13 to 53 s. Each cell gives the median, the 90th percentile and the highest machine, in percent:

| | Gateways | Ledger and watchtowers | Guarantors | Generators |
|---|---|---|---|---|
| Computing in Java, of all cores | 24 / 26 / 28 | 27 / 38 / 51 | 28 / 35 / 40 | 16 / 19 / 24 |
| Sending | 24 / 27 / 30 | 10 / 14 / 17 | 9 / 11 / 15 | 15 / 17 / 19 |
| Withheld by the host | 9 / 27 / 39 | 5 / 46 / 52 | 8 / 33 / 58 | 12 / 32 / 60 |
| Idle with a disk request pending | 1 / 2 / 2 | 1 / 1 / 4 | 2 / 2 / 6 | 1 / 2 / 2 |
| Idle | 41 / 44 / 45 | 53 / 81 / 81 | 50 / 69 / 92 | 55 / 63 / 76 |
| The busiest thread, of one core | 58 / 63 / 64 | 23 / 62 / 68 | 42 / 51 / 66 | 34 / 41 / 51 |

The stages' medians and 99th percentiles were then 11 and 46 ms for the batch, 3 and 29 for validation, **75 and 151 for the quorum**, 0 and 57 for the payment ID, and 27 and 85 for the outbox.

**The guarantors' one event loop is the limit, on half-idle machines.** Medians and 90th percentiles of the 240 nodes:

| Second | Locks, millions | Log, MB/s | Event loop, percent | A commit, ms | Idle, percent |
|---|---|---|---|---|---|
| The ramp | 2 | 4 | 29 / 37 | 8 / 18 | 59 / 74 |
| 10 | 4 | 6 | 40 / 50 | 15 / 27 | 51 / 73 |
| 100 | 9 | 17 | 56 / 67 | 20 / 33 | 48 / 68 |
| 300 | 14 | 22 | 61 / 74 | 25 / 46 | 49 / 70 |
| 400 | 16 | 20 | 59 / 72 | 30 / 46 | 47 / 68 |

With an operator's replicas on one machine, a commit took 3 ms. Here it waits for three loops on three hosts. In one node's profile, standby copies took 10 to 15 points of the loop, the sweep 3 to 9, checkpoints 2 to 5 and the backups' settlements 2 to 6, and a page of a copy is one
task of several milliseconds. I had [tried smaller pages](../decisions/standby-copies.md#smaller-pages) on an unstarved machine and dismissed this cost; that was the wrong test. Resident memory stayed at 3.4 GB, nearly all of it the initial heap.
The two guarantors that lost power were ready 15 and 21 s after their restart.

The generators had only two load threads each, so their four further cores did not help them on a starved host. A worker on its own machine now has twice as many.

## Run 6: which rate holds

The question: with machine faults and within 1,000 cores, does the whole fleet hold half of the peak, and three quarters? And is its history right? Run 5 ended before the check.

### Result (9bcf6f59)

The fleet had 310 machines with 998 cores, since the generators had 3 each. The checker read the whole history, with 27,843 races and 848,191 conflict probes, and found **no violation and nothing unsettled**. No spend had two certificates, so the time of evidence was not measured.

| Offered/s | Seconds | Faults, beside 14 shard changes | Accepted in time, per second | Success | Worst 10 s | p50 / p99, ms |
|---|---|---|---|---|---|---|
| 60,150 | 150 | Six: three guarantors, a ledger primary, a gateway and a watchtower | 60,125 | **0.9992** | 0.988 | 81 / 133 |
| 90,225 | 100 | Five: two gateways, a ledger primary, a guarantor and a watchtower | 89,925 | **0.9951** | 0.975 | 95 / 223 |

**The hosts were much quieter than in run 5**, so the two runs do not isolate the rate. Generators whose hosts withheld 30% or more had 99% of the first phase's failures and 55% of the second's. Those with under 10% had a success of 0.99999 and 0.9990.

At 90,225/s, in percent: median / 90th percentile / highest machine.

| | Gateways | Ledger and watchtowers | Guarantors | Generators |
|---|---|---|---|---|
| Computing in Java | 20 / 22 / 23 | 23 / 25 / 42 | 27 / 34 / 39 | 21 / 24 / 26 |
| Sending | 25 / 28 / 36 | 11 / 14 / 15 | 10 / 12 / 31 | 26 / 26 / 29 |
| Withheld by the host | 2 / 8 / 44 | 1 / 6 / 11 | 1 / 5 / 33 | 1 / 9 / 36 |
| Idle with a disk request pending | 2 / 2 / 2 | 1 / 1 / 1 | 2 / 3 / 4 | 2 / 2 / 3 |
| Idle | 49 / 52 / 55 | 63 / 85 / 86 | 58 / 74 / 92 | 50 / 53 / 57 |
| The busiest thread, of one core | 48 / 51 / 52 | 15 / 35 / 35 | 37 / 50 / 60 | 22 / 24 / 27 |

The stages' medians and 99th percentiles were 9 and 22 ms for the batch, 3 and 11 for validation, 44 and 71 for the quorum, 0 and 12 for the payment ID, and 17 and 40 for the outbox. The set-up took about two minutes, and the drain and the check together four.

## Nine operators at the peak

The question: why does a commit take 15 to 30 ms at the peak, when a round trip inside a site and an fsync take 4? One machine cannot answer it, because the replicas must be on separate, starved hosts.
The smallest fleet is the whole one with a 6-of-9 committee, since an operator's load does not depend on the committee's size: 106 machines with 342 cores, without faults or races.

### Result (4db18472)

To save cores, the gateways had 4 and not 6. That was a mistake, and an instructive one: **the success was 0.38 to 0.68 on quiet hosts, because of the gateways.** I stopped the run after 200 s, so its history was not checked.

The guarantors, at 23,000 votes a second for each node, as medians of 36 nodes:

| Locks, millions | Event loop, percent | Of that waiting for a core | A commit, ms | An fsync, ms | Log, MB/s |
|---|---|---|---|---|---|
| 3 | 38 | 4 | 6 | 0.9 | 5 |
| 5 | 49 | 5 | 12 | 1.3 | 7 |
| 10 | 59 | 5 | 13 | 1.9 | 20 |

So the commit doubles without any withheld CPU time, as soon as standby copies begin. At 9 million locks, they were 26% of the loop's samples, the sweep 6% and checkpoints 5%. Collections took 3 ms every 0.7 s, and were no cause.

**A lane that had tipped over did not recover.** One gateway's host withheld 35% of its time during the ramp, while its compiler was still busy. For the next four minutes, the lane's three gateways each accepted 70 to 530 taps a second and
refused 7,000 to 12,000, with under 10% withheld. Their loops were as busy as those of gateways that accepted 5,000.

| Cause | Evidence |
|---|---|
| Refused taps are tried again | The lane received about twice its offered rate. The terminals follow the highest advice of any lane, which was 100% |
| Other gateways forwarded the lane's reversals, and their repetitions | One of them sent 2.8 MB/s to one gateway of that lane, and 0.1 MB/s to a healthy one. Reversals took about 30% of the receiver's loop |
| The platform's network took 1.5 of a gateway's 4 cores | The tunnel had 73% of a core, and the host's proxy and kernel threads 80%. The loop waited for a core for 27% of the time |
| The lane's ledger partition fell behind | Its loop was 80% busy, half of that in prefetching |

A gateway with spare capacity now keeps the reversals of a lane whose gateways all refuse payments. `LaneForwardingTest` shows the rule; its own gain was not measured.

The generators, with 3 cores each, were idle for only 17% of the time, and their threads waited for a core longer than they ran.

## Run 7: the peak, and a lost site

The question: with background work that yields, the new rule for saturated gateways and cheaper failed taps, does the whole fleet hold the peak for five minutes under its faults? And what fails when it then loses a site, which it has never tried?
The servers have 912 cores. The generators get 39 machines with 4 cores, so that they do not fail their own taps. That makes 319 machines and **1,068 cores, above the target's 1,000.**

### Result (4d430438 with those three changes)

**The peak held for six minutes at a success of 0.987,** and the quorum no longer grew with the tables. The loss of the site then failed nine taps of ten, and three ledger partitions did not recover from it.
A generator's call to one of them timed out in the drain, so **the history was not checked**. The hosts were about as quiet as in run 6, and quieter than in run 5, so the runs do not isolate the changes.

| Seconds | Event | Success in each 10 s | p50, ms |
|---|---|---|---|
| 0 to 360 | 18 node faults, four of them of gateways | 0.88 to 1.0. Of 36 intervals, 27 had 0.99 and 12 had 0.999 | 97 to 150 |
| 370 to 420 | One site's 95 nodes paused | **0.08 to 0.11** | 256 |
| 430 to 450 | They have resumed | 0.37 to 0.69 | 190 to 219 |

From 280 to 320 s, in percent: median / 90th percentile / highest machine.

| | Gateways | Ledger and watchtowers | Guarantors | Generators |
|---|---|---|---|---|
| Computing in Java | 21 / 23 / 23 | 24 / 61 / 70 | 36 / 44 / 55 | 18 / 20 / 21 |
| Sending | 25 / 27 / 29 | 11 / 19 / 31 | 11 / 13 / 16 | 18 / 19 / 20 |
| Withheld by the host | 2 / 4 / 9 | 2 / 8 / 20 | 1 / 7 / 52 | 2 / 13 / 56 |
| Idle with a disk request pending | 2 / 2 / 2 | 0 / 1 / 1 | 3 / 3 / 4 | 3 / 3 / 4 |
| Idle | 50 / 55 / 56 | 62 / 88 / 89 | 47 / 84 / 93 | 59 / 63 / 65 |
| The busiest thread, of one core | 49 / 52 / 54 | 16 / 48 / 50 | 57 / 71 / 82 | 16 / 19 / 20 |

The stages' medians and 99th percentiles were 8 and 20 ms for the batch, 3 and 8 for validation, 47 and 65 for the quorum, 0 for the payment ID, and 17 and 37 for the outbox.
A guarantor's median commit stayed at 7 to 9 ms from 3 to 15 million locks. Its loop still went from 41 to 59% busy, but that work now [yields](../decisions/background-work.md).

| The peak's failures | Cause |
|---|---|
| The first 10 s, at 0.88 | All three gateways of one lane were on hosts that withheld 10 to 33%. Unlike in the run before, the lane recovered when that ended |
| 0.93 to 0.97 around two of the four gateway faults | Another gateway's host withheld 40 to 52% at the same time. Forwards tripled, and every lane's payments waited 6 to 14 ms longer for their IDs |
| Intervals between 0.98 and 0.999 | Mostly one generator, with a success of 0.5 to 0.95, whose host withheld up to 56% |

**Without the site, four operators set every tap's latency.** Exactly 36 counted. From one gateway, 32 of them answered in 22 to 62 ms, and four in 94 to 128. Each of the four had one machine whose host withheld 40 to 55%, and that machine
is a member of three quarters of its operator's shards. The quorum took about 150 ms. The controller replaces a member that is silent, but not one that is slow.

**Three of eight ledger partitions collapsed afterwards.** One had its event loop 96% busy for three minutes, also without load, while it decided about 1,000 items a second. The healthy ones decided 45,000 and drained in two minutes.

## Run 8: ten minutes at the peak

The question: does the whole first phase of `carvel.json` hold, with tables that keep growing, and is its history right? No run at the peak has been checked since lanes were added. The fleet is that of run 7, with the watchtowers beside mirrors instead of primaries.

### Result (f005f61a)

**On hosts as busy as those of run 5, the success was 0.37 to 0.86, and I then broke the run,** so its history was not checked. The generators also ran with a JVM option that was [later rejected](../decisions/gateway-restarts.md#what-failed), and that costs them a quarter more CPU time.

| Seconds | Success in each 10 s | p50, ms | Event |
|---|---|---|---|
| 0 to 60 | 0.37 to 0.68 | 181 to 209 | Not examined. The ramp had probably tipped some lanes over |
| 60 to 280 | 0.48 to 0.86 | 176 to 207 | Three ledger partitions collapsed within the first two minutes |
| 290 to 460 | 0.20 to 0.88 | 181 to 230 | I restarted all ledger primaries with a fix. My script left two of them down for 100 and 160 s, and a generator gave up |

| From 60 to 120 s: median / 90th percentile / highest | Run 7 | Run 8 |
|---|---|---|
| Withheld from guarantors, percent | 2 / 9 / 50 | 7 / 34 / 58 |
| A guarantor's commit, ms | 8 / 13 / 27 | 18 / 34 / 52 |
| Withheld from gateways, percent | 2 / 6 / 29 | 7 / 32 / 51 |
| The quorum at a gateway, ms | 50 / 54 / 62 | 88 / 99 / 105 |

So background work no longer makes the commit grow with the tables, but busy hosts still double it. If a tenth of the machines lose a third of their time, a third of the operators have such a machine, and most of their shards wait for it.

A profile of the three collapsed partitions had 79% of the loop in [one query that repeated itself for each spend](../bugs/page-of-voided-spends-read-singly.md). A change made just before run 7 had exposed it.
With the fix and the same load, they decided 15,000 to 33,000 items a second instead of 2,000 to 3,000, for the minute that I could observe. The restart alone would also have helped for a while.

## Two lanes again

The question: with that fix, do the ledger's partitions recover from the loss of a site, and is the history right? Two lanes give a partition its full load. Each operator's four nodes share a machine with 4 cores, so the fleet has 81 machines and 328 cores.

### Result (af003e41)

It had 6 million wallets and 30,075/s for 250 s. **The history had no violation and nothing unsettled,** with 4.3 million failed taps, 8,511 races and 890,359 conflict probes. The ledger's outages extend the deadline of returns, and none was late.
Both partitions decided up to 47,000 items a second, with mean receipts of about 1 s at most, and had drained within 100 s after the load.

The hosts were the busiest of all runs. They withheld a median of 14 to 21% from the six gateways, about 60% from one of them throughout, and up to 58% from the generators. The success was 0.63 in the first 100 s, and 0.18 to 0.33 without the site.
So this run says nothing about the speed of the code, and does not rule out a regression since run 7.

## What stands in the way

- **One slow machine slows its whole operator.** With four nodes, each is a member of three quarters of the shards, and a commit waits for all three members. That is why busy hosts double the quorum, and why a lost site fails nine taps of ten.
  The controller should replace a member whose acknowledgments are persistently later than its peers', as it replaces a silent one. The spare already has a standby copy. This was not built; it needs a rule against moving shards back and forth.
- **A lane's three gateways have little headroom.** A gateway's loop is half busy at the peak and its tunnel 78%, mostly with the terminals' packets. One fault and one starved host in a burst exceed that, and every lane then waits for payment IDs.
- **Failure multiplies the load.** A failed tap is tried again, reversed and returned, and the advice cannot throttle one lane.
- **A guarantor's loop is still 60% busy** at 15 million locks. The spare reads two members, which doubles its work.
- **Load generators** fail their own taps when a host withholds over 30%, and the runs at the peak needed 68 cores more than the target allows.
- **Returns are late** when millions of taps have failed.
- No run at the peak with lanes has had its history checked, ten minutes have not been completed, and twice the peak has not been run.
