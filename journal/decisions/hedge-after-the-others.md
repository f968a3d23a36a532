# Hedging after the other operators have answered

## Problem

The hedge delay ran from the start of a round. It therefore had to cover whatever delayed all operators alike: the distance, the batch's size and the gateway's own
queues. Under load it rose to its limit of 150 ms, and a hedge that late could hardly finish within a tap's 300 ms. The selector weighted each answer by a quarter, so one slow
answer changed the quorum, and each new member needs the proof of every lock.

## Options

`HedgingExperiment K N`: 10,000 payments in virtual time, one seed. *Loaded* has three sites and a delay of up to 80 ms that all operators share. *Pauses* adds one operator after another
that pauses for 50 ms to 3 s. In *k usable*, n - k operators fall silent at once, and one of the rest is slow by 100 ms. A cell has the votes per payment, p99 in ms, and the number of times that
an operator entered the quorum. Failed payments are in bold.

| 5-of-7 | Healthy, 1% stalls | Loaded | Pauses | k usable |
|---|---|---|---|---|
| Before | 5.11, 56, 45 | 5.15, 153, 29 | 5.20, 240, 42 | 5.17, 224, 23 |
| At the operators' own 95th percentile | 5.18, 52, 87 | 5.17, 150, 53 | 5.20, 227, 65, **2** | 5.28, 220, 68 |
| One spare vote | 6.02, 45, 43 | 6.03, 144, 9 | 6.03, 147, 50 | 5.58, 218, 8, **1** |
| After the others, first selector | 5.09, 60, 78 | 5.08, 147, 6 | 5.13, 215, 46, **4** | 5.10, 214, 14, **7** |
| After the others, final selector | 5.09, 61, 114 | 5.08, 145, 5 | 5.14, 224, 56, **5** | 5.10, 219, 16 |
| The same with a least delay of 10 ms and 4% needless hedges | 5.12, 53, 115 | 5.11, 146, 20 | 5.16, 212, 60, **4** | 5.13, 218, 20 |
| The same with 2%. Chosen | 5.11, 55, 109 | 5.09, 145, 13 | 5.13, 220, 54, **2** | 5.11, 218, 13, **4** |

| 36-of-60 | Healthy, 1% stalls | Loaded | Pauses | k usable |
|---|---|---|---|---|
| Before | 39.58, 47, 263 | 40.45, 152, 318 | 40.45, 154, 338 | 38.85, 216, 223, **60** |
| At the operators' own 95th percentile | 39.57, 48, 154 | 40.29, 151, 334 | 40.11, 151, 259 | 38.73, 224, 199, **11** |
| After the others, first selector | 39.57, 48, 133 | 39.60, 149, 39 | 39.60, 151, 80 | 38.26, 215, 56, **5** |

The percentile and the spare vote ran with the first selector. With 24 operators that refuse falsely, the percentile took 42.7 votes per payment against 37.2, because it hedges also when no spare is useful.

## Decision

The delay starts once the rest of the committee could replace the operators that are still missing. Before that no hedge can complete a quorum, so the rule gives up little time. It gains most at 36-of-60.

At 5-of-7 it is no clear gain: it takes fewer votes and has a lower p99 under load, but it failed up to 7 payments of 10,000 where the old rule failed none. In that case a round takes up to 130 ms,
and no rule fits a second round into the deadline. Only the spare vote hides those pauses. It costs 18% of the guarantors' work, which is about 7% of the whole system's, so it is not the default for narrow committees.
`ask_all_guarantors` remains for networks whose rounds take more than a third of the deadline. Wide committees keep their surplus of one in twelve.

The least delay is now 10 ms, since it no longer includes the round trip. The share of needless hedges stays at 2%.

## The selector

Ordinary answers are averaged over 4 s, for busy and for probed operators alike. A late call counts with its age, so a stalled operator is replaced in the next round. It stays in the usual quorum and returns when it answers.
The entries of the healthy case are mostly such substitutions.

The first version gave every late answer a weight of a quarter. Prompt answers weigh far less, so an operator that stalled in 4% of its answers was ranked as if it always did. Now only the second late answer in succession has that weight.

A failing operator used to count as 200 ms, and kept the advantage of a quorum member. It thus ranked above a working standby of 150 ms, which matters when exactly k are usable. It now counts as 300 ms, without that advantage.

Completions count convicted operators. Their quorum used to become the usual one, so with three fast convicted operators every completion took the advantage of three honest members. It no longer does.

## Races

A raced spend goes to further operators after the first have answered. The running delay ended during that second round trip, and counted as a needless hedge. With 17 races a second on real machines, 7 of 45 rounds a second counted as hedged, and the spare operators were the ones most often late. The
further operators now get a delay of their own. The extra requests cannot join the next batch, because the spare operators get none.

## The same quorum for all gateways

Each gateway keeps the quorum that its start left it with, so all seven operators of 5-of-7 commit in every batch interval. The estimate was that five instead of seven would save 10 to 20 µs per transfer. Commit 3313c6ff let
every gateway prefer the committee's first members when they are about as fast. It ran alternately with its parent: `gates.json` at 30,000/s for 20 s after 40 s of warm-up, on a 32-core VM.

| Commit | Success | Guarantors, µs | Seconds that the VM's CPUs waited for their host |
|---|---|---|---|
| Parent | 0.57, 0.99999, 0.99999 | 291, 182, 176 | 1,894, 74, 92 |
| 3313c6ff | 0.19, 0.24, 1.0 | 475, 420, 181 | 830, 392, 3 |

The one quiet run shows no gain. The other two collapsed on a busy host, as one of the parent's did, so they do not show whether the change contributed. It also leaves two operators cold. It was removed.
In the parent's collapsed run, the money of some failed taps returned one batch late.

## What stands in the way

With exactly k usable operators, each one's stall delays every tap, and its failover fails them until it ends. No selection can hide that.
