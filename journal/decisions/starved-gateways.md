# Starved gateways, and the gateways' side of a lost site

## Problem

With a site lost and one survivor at half of its speed, `ThreeSiteFaultTest` failed on 3 of 16 seeds. On real machines, one dead and one starved gateway in a lane tripled the forwards.

Traces of the weights and of each slow payment showed three causes.

- **The taps' latency does not say which gateway is slow.** With one of three gateways gone, each payment of the healthy one needs the starved one's outbox. Both had outbox stages of 140 to 210 ms, and both refused payments.
  Each then saw no peer with capacity, so its weight *rose* by 10 in each update.
- **A weight that had fallen rose back to 100 within 3 s,** because a gateway without load is fast. It was then overloaded again. Payment IDs went to it as soon as its weight passed 50.
- **The terminal and the forwarding gateway drew separate numbers.** A payment that had avoided a gateway was often forwarded to it. On two real lanes, a pause that displaced 5,000 taps a second caused 12,000 forwards.

## Method

`ThreeSiteFleet`, as in [the weights' decision](gateway-weights.md), with 1 s of load after the fault and with signature checks stubbed out to save time. The figures are failed taps of one run, as the mean and the highest of the seeds.
"Onset" covers the first 3 s, at the surviving sites' terminals, where the test allows 34. "Later" is all terminals after that, where it allows 28.

## What each change gained

| Variant | Site lost, survivor starved: onset | The same: later | Starved, peer without power: onset | Every gateway starved: mean latency |
|---|---|---|---|---|
| Before | 5.8 / 36 (12 seeds) | 9.3 / 38 | 15.3 / 58 (6 seeds) | 121 ms |
| A. Weight at most 35 while timers run 3 ms late and a peer has capacity | 6.5 / 58 | 5.9 / 8 | 15.2 / 36 | **137 ms** |
| B. At most 35 from 8 ms, or 10 from 3 ms if a peer is silent; no duplicate records for a silent peer | 0.1 / 1 | 3.7 / 5 | 14.0 / 47 | 123 ms |
| C. Like B, but a proportional decrease from 11 ms | 1.1 / 5 | 5.3 / 10 | 18.9 / 48 (9 seeds) | 123 ms |
| C, with one number for each payment and no votes for late second attempts | 2.1 / 5 (9 seeds) | 8.1 / 15 | 8.2 / 15 | 122 ms |
| D. Only with a single loaded peer, and at three times its recent peak; terminals draw at random | 7.3 / 33 (15 seeds) | 7.1 / 15 | Not run | Not run |
| D at twice the peak, with one number for each payment. **Chosen** | 1.4 / 9 (15 seeds) | 7.3 / 19 | Not run | Not run |

Changes that share a row were not measured apart, nor was the outbox's change. Any change of the code changes a run's random draws, so these means differ by a few taps without any cause.

A gateway measures how late its heartbeat timer runs, which needs no taps and is local. It compares that with its peers through a method of its own. The heartbeats' round trips would need no method, but they include both loops and the network.

## What failed

- **A** shed payments for a delay that costs less than their detour. It also waited for a peer with capacity, which the starved gateway itself prevents.
- **B** had the best figures here, and would have done harm on real machines. In a run with a lost site, a gateway whose host withheld only 5% had a mean wait of 3 to 6 ms and its peer 1 to 2. It still served 7,800 taps a second.
  B would have moved nine tenths of them. `SingleStallTest` also fell to 0.982 for a killed gateway. In that run, 2 to 6% of the waits at the two slower gateways exceeded 20 ms, so the chosen rule may sometimes lower their weights too. That was not measured.
- **C** made a complete lane oscillate near its capacity, because a momentary queue at one gateway moved load to equally busy peers. At three times the capacity, the goodput fell from 0.87 to between 0.54 and 0.72, and did not recover.
  Comparing with the peer's peak still left one of three seeds at 0.50. With D's restriction, six seeds had 0.97 to 0.99 and recovered, in another sequence of loads. In a complete lane only the taps' latency lowers a weight, as before.
- **Not built: the ledger's receipt in place of a slow peer's copy,** as in [a group with two sites](two-site-gateway-groups.md). It would end the dependence on the starved peer, but a loaded ledger's receipts are slower than that peer.

## Vote rounds with exactly k operators

These follow from the code, and `ExactQuorumTest` shows the first two. Their gain at full size was not measured.

| Before | Now |
|---|---|
| A round with one slow operator hedged to the lost ones, and then to all of them. Each call held its batch for 2 s, and its timeout caused a request for the routing table | An operator without any answer for 500 ms gets only two requests for its table a second. Two remain substitutes, so that a rolling restart does not wait for a poll |
| Requests waited for a replaced primary until their timeout. One in four fetches of the table went to that primary, at 100 ms each | They go to the new primary when a table names it. Fetches are 50 ms apart, and skip a node that has not answered |
| All votes of a quorum went to a worker after the last one had arrived | A worker verifies all but three while the round waits, and the event loop verifies those. The hand-over to a worker takes 2 to 10 ms on real machines, judged by the validation stage |

## One policy for a second gateway

`OverloadFailover` moved a terminal's taps after a refusal, which a weight now does for all terminals at once. It is deleted in both SDKs. At half of the gateways' capacity, a killed gateway then failed no tap on six seeds,
and a gateway with a third of its CPU left a success of 0.9937, 1 and 1. The budget and the gateways' ban moved into `HedgePolicy` unchanged. What remains is that class in each SDK, and `HedgeFilter` at the gateway for terminals without an SDK.

The delay of 150 ms stays as the upper bound of the usual delay. Half of the timeout [had been tried](single-stalls.md) and is too late for a long timeout.

## Real processes

One run had 13 nodes and the load generator on 3 cores, with 4-of-7, three emulated sites and 200 taps a second. It had no violation and nothing unsettled. The success was 0.979 without a fault, 0.974 with a gateway at a third of its CPU,
and 0.938 with a site's gateway and operators paused. The cores were too few and no run of the old code was made, so it shows no gain.

A second run on two real lanes had the rule at three times the peak, and terminals that still drew at random. Its hosts differed from the first run's, so neither comparison isolates the code. A gateway's pause left a success of 0.9986, after 0.92.
A gateway's loss of power left **0.94 and 0.67**, after 0.998. This time one survivor's host withheld 30%, and the survivors' weights fell to 27 and 8 while the restarted gateway took its handshakes. Whether the new rule or the latency lowered them is not known.
A lost site left 0.27 to 0.44, with the machines' tunnels saturated.

## What stands in the way

- `StarvedLaneTest`'s case with one dead and one slow gateway fails on about one seed in twelve, with 0.962 against 0.97. A single lane has no backups, so every payment waits for the slow gateway's outbox.
- The lost site's own terminals fail 30 to 75 of about 860 taps around the loss, because a hedge through another site rarely finishes in the 150 ms that remain.
- On real machines a lost site leaves a median of 225 ms, of which the slowest of the 36 operators takes 90 to 115 and the outbox 50 to 60. None of these changes shortens the outbox's round trip.
- In that run the gateways' collections took 80 to 120 ms in each 5 s while taps failed, and 4 ms otherwise. The cause was not found.
