# Gateway weights, and hedges that add no load

## Problem

At full size, one slow gateway failed taps for as long as it was slow, and [a lane with one dead and one starved gateway collapsed](../measurements/where-the-time-goes.md#run-3-00434d11). The loss of a site had never been tried.

A terminal learned of a bad gateway only by risking a tap there, and it taps each of six lanes about once a second. After a refusal it stayed away for 1.5 s, so about 40% of its taps still went there.
And when the whole network was slow, the terminals' hedges and repeats made it slower: on three real lanes, 30,000 taps a second became over 50,000 requests, with 60 to 90 votes for each accepted payment.

## Method

`ThreeSiteFleet` simulates six lanes in three sites with round trips of 10, 20 and 30 ms. It has production gateways and SDK terminals, and a tenth of its 150 terminals follow the HTTP guide. Each terminal taps 8.6 times a second, as at full size.
The guarantors are scripted, with a quorum of 49 ms and a p99 of 97 ms. A calm tap takes 97 ms. A fault lasts 7 s, and **each figure below is the number of failed taps among the 19,400 of one run.**

It does not model packets, TLS handshakes, a gateway's several threads or starved terminals, and real runs showed that packets are a gateway's limit. Its gateways are about 45% busy by estimate; their capacity was not measured.
`ThreeSiteFault` has a `main` that prints the figures, and `-Dsignonce.gateway.lanes` sets the lanes.

## Options

| Option | Result |
|---|---|
| Hedge earlier | At 120 ms, about 15% of the taps would be hedged (estimated), and more when the network is slow |
| A ping beside each tap | Doubles the terminals' messages |
| Each terminal holds a call open, which a gateway answers when something changes | Informs it about 100 ms sooner than a reply does, but costs 28,000 messages for each change. By calculation 750 taps are at risk for each dead gateway, against 1,300 with replies and 6,000 before. Not built |
| A slow gateway forwards its payments to a peer | Does not help with a dead one, and the slow one still handles each tap's packets. Not built |
| **Peers judge each other, and every reply carries the result** | Chosen. [The rules](../../docs/lanes.md#weights) |

[An earlier estimate](single-stalls.md#what-failed) said that replies would at best halve the taps at risk. That was for one lane. With six, a terminal gets a reply from a healthy gateway every 116 ms.

A weight is a share and not a flag, because a gateway that is only short of CPU time is healthy at half of its load, and flags would move all of it back and forth.

## What each change gained

Seed 1, with the admission rule of that time. A run's random draws change with any change of the code, so differences below about 20 taps are noise.

| Fault | Before | With weights | With backup lanes and the outbox change below |
|---|---|---|---|
| Site 0 paused | 327 | 68 | 69 |
| A gateway without power, then cold | 13 | 9 | 1 |
| A gateway with half of its CPU withheld, in slices of 5 to 100 ms | 8 | 5 | 0 |
| That, and a peer without power | 1,250 | **1,922** | 28 |
| Five gateways with 20 to 50% withheld | 62 | 21 | 6 |

Weights alone made the fourth row worse: they moved the whole lane to its one healthy gateway. Backup lanes by themselves took it to 14.

| Further change | Gain |
|---|---|
| The outbox writes to both peers while the nearest has been late within 3 s | Five starved gateways, seeds 1 and 2: 4 and 30 failed taps, to 9 and 4. The mean in the last 4 s fell from 122 and 126 ms to 113 and 115 |
| Slow heartbeats let a lane spill while every lane lacks a site | Site 0 paused and one survivor starved: 219 to 121 |
| A budget for wasted hedges | SDK requests for each tap with operators 50 ms slower: 1.12 to 1.07 |
| Replies say whether hedges are allowed | The same: 1.07 to 1.01 |
| A gateway asks no votes for another terminal's useless hedge | Votes for each tap with operators 90 ms slower: about 1.05 to below 1.01 |
| A payment ID's home is late only if it is slower than the other homes | With every gateway starved, questions to another site fell from 1,840 to 944 of about 8,000. The wait after the quorum only went from 2.5 to 2.3 ms |

These were not measured by themselves: a member with a low weight is asked last about payment IDs; terminals avoid such homes; decided certificates do not wait for a minority of late IDs; and terminals do not probe a gateway that is reported silent or is warming up.

After the admission rule had changed, the heartbeats were switched off and on in one build, with seeds 2 and 3:

| Fault | Off | On |
|---|---|---|
| Site 0 paused | 172, 216 | 29, 31 |
| A gateway without power | 0, 1 | 1, 0 |
| A starved gateway | 11, 11 | 0, 0 |
| That, and a peer without power | 355, 125 | 7, 16 |
| Five starved gateways | 46, 33 | 4, 8 |

## Hedges for a lane that is short of a gateway

With one gateway dead and a peer starved, the first 3 s failed between 10 and 110 taps, depending on the random draws, and `ThreeSiteFaultTest` exceeded its limit with 72. A trace showed that nearly all failed in the first 400 ms.
Their hedges reached other lanes, which forwarded them back while the weights were still high, or dropped them as useless. A gateway now serves the hedges of a lane that has backups.

| Single runs | Before | After |
|---|---|---|
| That fault in the test | 72 | 17 |
| That fault for 3 s, seeds 1 and 3 | 110, 32 | 48, 13 |
| Five starved gateways in the test | 2 | **21** |

The last row is within the noise of earlier runs. The further requests at the lane's shards were not measured on real processes.
Lowering a weight twice as fast, or only exempting these hedges from the filter, gained nothing beyond the noise of six seeds.

## Fewer thread switches

Counted from the code, a tap passed between threads about 14 times in its gateway and the outbox peer, and its payment ID a further 10 times. The calls to the acquirer's other gateways went through the peer threads, behind the
votes that every gateway sends at the same instant. The event loop now serves them, before its queued tasks. That removes 4 switches from the outbox and 8 from a payment ID.

**The gain was not measurable here.** In one real cluster with a lane of each kind at 250 taps a second for each gateway, both had an outbox stage of 22 to 23 ms, and their CPU time differed by less than its noise. That cluster had
three operators, so no burst of votes. The change rests on [the earlier measurement](wake-ups.md#the-gateways-threads) that a peer thread costs small messages more than it saves.

A terminal took a socket for one that its NAT had forgotten if that socket had been idle for 2 s and an acknowledgment was late. With twelve lanes, a quarter of the taps use such a socket (calculated), so a saturated link would cause
handshakes. The 2 s now count from the terminal's last input on any socket. This was not measured either.

## Real processes

One run on 6 cores had two lanes, 3-of-3, emulated sites and 1,500 taps a second. The nodes started cold and the cores were too few, so the first 20 s collapsed, and five returns of that time were late. Afterwards the success in each 10 s was
0.992 with a gateway paused for 5 s, 0.977 with one slowed for 6 s, and 0.996 with two paused for 8 s. No run without weights was made for comparison.

The first run on separate machines had the weights but not the rules about hedges. It collapsed without any fault, as the problem above describes. Weights did not prevent that, because they only help while some gateway has spare capacity.

A second run, on two lanes at 30,000 taps a second and with those rules, was stable. Its success was 0.95 to 0.99 without a fault, and no lower with a gateway paused for 5 s. Most failures were at two starved load generators.
It was 0.78 to 0.87 while a gateway restarted, and **0.06 to 0.11 without a site**, where every vote waited for two starved operators. The simulation has neither cause.

That run also showed a lasting imbalance: one gateway served 2,200 taps a second and its peer 7,500, both at the full weight and with few forwards. The first one's host withheld 30 to 48%. I infer that it seemed distant when the
terminals connected, and they never measured again. They now do so for a lane whose gateway is more distant than the others. Only a unit test shows the effect.

## What failed

- **Moving payments in an overload of the whole network.** A gateway that refuses the excess is fast for the rest, so it attracted its peers' payments, and delayed heartbeats passed for silence. Goodput at three times the capacity fell
  to 0.72 of it. A congested gateway now counts as no alternative, and waits four times as long before it calls a peer silent.
- **Lowering the weight in every update while the tail latency was high.** The tail remembers a stall for half a second. On real processes, single stalls took two of three weights below 20. Only new late taps lower it now.
- **Spilling whenever a member had a low weight.** When the shards are overloaded, the first gateway to notice has one. The weight must now stay low for a second.
- **Spilling on slow heartbeats alone.** An overload of all lanes then spilled a few payments.
- **Forbidding hedges whenever a gateway's lane was slow.** A gateway that is cut off from its peers then forbade the hedges that save its taps: 102 failed in `SingleStallTest`.
- **Counting a peer as slow before its first heartbeat.** The first gateway of a lane to become busy forbade hedges for 25 ms, and terminals followed that until their next reply. Two of 1,202 taps failed in `LightLoadTest` when a gateway paused.
- **Counting a hedge as wasted when it won, if the first gateway was in time too.** Terminals of a gateway that slows down gradually ran out of budget.

## Not built

- **A payment ID whose home is the payment's lane.** The terminal issues the ID with the invoice, before it knows the wallet.
- **Copying a certificate's spends and early votes to the peer during the vote.** The last votes still need the round trip, which is 10 to 20 ms of the stage's 13 to 28 ms on calm machines. Copying only the spend would make settlement depend on a second vote.
- **Handshakes on threads of their own.** A restarted gateway gets its handshakes while it warms up and takes no payments, and a paused one keeps most connections.
- **Forwarding once for each batch interval**, because a call that is 5 ms late waits a whole interval. It was [built later](gateway-message-budget.md).

## What stands in the way

- A tap that is inside a gateway when it dies is saved only by a hedge, and a slow network allows none.
- With a site lost and a survivor starved, the first second fails about 6% of the network's taps. A weight that has recovered can overload that gateway again.
- HTTP terminals and the TypeScript SDK get no weights. A few percent of a lost site's HTTP taps try the dead gateway again.
