# Lanes

## Problem

Every gateway addressed every shard. In the second run of 36-of-60 at full size, with 18 gateways and six shards, each batch of 27 payments was split six ways. A gateway sent
7,000 requests a second, its loop was 85% busy, and the network accepted 14,000/s at any offered rate.

Terminals already routed by key, but only over three near gateways, so each gateway still saw a third of the key space or all of it. An earlier
[forwarding prototype](gateway-routing.md) had been removed because it collapsed in an overload.

## Options

`LaneExperiment` counts the messages of the production classes in the simulator: 36-of-60, 600 payments a second for each shard, one seed, 1 or 2 s. "No lanes" has the same machines as
lanes, and any near gateway serves a payment.

| Requests a second | No lanes, 6 | No lanes, 12 | Lanes, 6 | Lanes, 12 | Three large gateways, 6 | The same, 12 |
|---|---|---|---|---|---|---|
| Votes at one shard | 285 | 338 | 99 | 99 | 96 | 97 |
| Busiest guarantor | 1,034 | 1,234 | 570 | 609 | 560 | 634 |
| Busiest ledger node | 817 | 905 | 556 | 559 | 471 | 478 |
| Busiest watchtower | 698 | 953 | 320 | 341 | 154 | 157 |
| Sent by one gateway | 6,565 | 7,815 | 2,588 | 2,639 | 12,587 | 25,505 |
| KB per transfer from gateways | 35 | 40 | 17 | 19 | 19 | 23 |

The rate flatters "no lanes": a batch of four payments reaches at most four shards. A loaded batch reaches all, which gives 6 and 12 times the vote requests of lanes (calculated).

Large gateways cost the guarantors the same as lanes, and need no forwarding. But one process then sends the requests of all lanes and takes a third of all payments, 40,000 to 80,000 a second, and its loss
moves that third. Lanes were chosen because no node grows. The two were compared only by these counts, not on real machines.

| Question | Chosen | Rejected |
|---|---|---|
| Where is a lane defined? | Nowhere new: it is a gateway group, and gateways use the layout of the payment ID homes as the lane count. That layout already changes only when every gateway knows the new group and runs this release | A `lanes` key in `network.json`, which released clients would reject |
| Which connections does a terminal keep? | The nearest gateway of each lane, and two standbys that forward. A lost site then causes no handshake | All three of each lane: 14,000 connections at every gateway. Connecting after a failure: that was the earlier collapse |
| Which standbys? | Members of two different groups | Both other members of one group. A payment of that group's lane then had all its first attempts in one group, and a test with a silent group failed |
| How does a gateway detect silence? | A probe after 50 ms without any reply | No reply for 100 ms. On real machines a payment takes 110 to 130 ms, so at a low rate every forward would have been repeated |
| How do shards follow a new lane? | A merge and then a split, which the simulation already covers | One reconfiguration with two parents and two children |

## What else grew

The first guess was that routing payments would suffice. Counting by method showed these, each with its own gain. Rates are for one node, at 12 lanes.

| Traffic | Before | After | Change |
|---|---|---|---|
| Bundles at a ledger primary, at 20,000/s in each lane | 2,770 | 306 | When the IDs were decided after the quorum, each home's answer released a bundle of its own. Certificates now wait up to 8 ms for the batch's other homes |
| Spend feed polls at a ledger primary, 60 operators | 1,440 (calculated) | 120 | A shard whose committees need no feed polls none. Each operator's last shard still does, because later committees fall into it |
| Polls for voided spends at a ledger primary | 90 | 27 | The partitions of other lanes share one poll |
| Payment ID agreements at a gateway, at 20,000/s in each lane | 2,400 (calculated) | 400 | Requests within 4 ms share a round. At 600/s, before batches started on common instants, it gave only 316 to 274 |
| Status polls at a gateway | 70 | about 16 | Other groups are polled less often |
| Busiest of nine guarantors with nine shards | Two primaries, and another node none | One each | Primaries were balanced only between nodes that share a shard |
| Probes after a tap without an answer | 14 | 3 | Only the gateways of that tap's attempts are probed |

The bundles did not show at 600/s, where a batch has few homes. Only a count at the real rate, with a small committee, found them.

## Overload

`LaneOverloadTest` has three lanes whose gateways' CPU is the limit, and 300 terminals with retries. The figures are accepted payments a second in one seed, and vary by about 20% between versions.

| Terminals | Highest rate without a failure, and the next | At 2,400 to 3,000/s offered | Served outside their lane |
|---|---|---|---|
| Route by lane | 700, 900 | 590 to 810 | 0 |
| Know one group, so two thirds are forwarded | 500, 700 | 355 to 440 | 0 |

Both recover within 4 s. The earlier prototype fell below a tenth of its capacity and did not recover. It passed on no advice.

With one lane cut off from the guarantors at 500/s, goodput was 267/s when each gateway gave its own advice, and 444/s when it gave the higher of its own and another lane's. In an overload of all lanes that rule
changed goodput from 816 to 814 with routing terminals, and from 479 to 393 with two thirds forwarded.

At first a refusal for overload was always relayed. On real machines, a gateway whose host withheld 30% of its CPU refused up to a third of its taps while its peers were healthy, and HTTP terminals do not repeat such a tap. So a
forward now tries one other member, unless that has refused too. Its gain was not measured: the simulated terminals are SDK terminals, whose own hedge already saved every tap past a gateway with a twentieth of its CPU.

## Real processes

One run of `workloads/committees/lanes.json` on 12 cores: three lanes, 300/s, half of the terminals on HTTP, and beside them the HTTP and TypeScript clients of `ClientFaultTest`. The checker found no violation and nothing unsettled.

| Fault | Taps not accepted in time |
|---|---|
| One gateway paused for 3 s | None |
| One gateway killed and restarted | 1 |
| A whole lane killed for 7 s | About a third of the taps in that time |

That third fits the HTTP terminals, but was not broken down: a third of them know only the dead group, and a third of the others' random IDs have it as their home.

## What still grows

- Payment ID decisions: one request from each lane to each home for each batch, 1,097 a second at 12 lanes of 20,000/s with batches of 10 ms. An ID is issued before the wallet is known, so its home cannot be the lane.
  With forwards they raise a gateway's requests by 10% from 6 to 12 lanes.
- Each gateway polls each watchtower for convictions once a second: 36 requests a second at 12 lanes.
- Committees whose 2k - n is below 3 still poll every partition's spend feed from every shard.
- `connect()` makes a handshake with every gateway. That is constant for a gateway, but 36 for a terminal at 12 lanes.
- Ledger partitions cannot be added, so lanes that are added later share them.
