# Returning the money of failed taps

## Problem

A failed tap's money should be back within two confirmed batches once k guarantors are reachable. It took up to 12, and some
ranges stayed stranded until the fallback time: 5 of 1,355 in `races`, 1,690 of 50,725 after a cold start on real machines,
and 16,663 of 406,450 after a site was cut off at full scale. The checker only counted them.

## Causes

Each was reproduced alone in virtual time, by a test that fails on ebfab54 and passes now.

| Cause | Test | Before | After |
|---|---|---|---|
| A guarantor forgot the ID of an unsettled spend after 60 s and 16 later spends, and then refused it as a conflict | `FailedTapTest` | 0 of 1 returned | 1 |
| It closed the lowest gaps beyond 32. Every tap that an operator was not asked for leaves it a gap | `FailedTapTest` | 32 of 40 | 40 |
| One outbox entry was one round, and the window grew only below a fixed 100 ms | `GatewayReversalTest`, 2,000 entries and a quorum 400 ms away | 148 in 10 s | All |
| Contested spends backed off up to 256 s and were given up after 9 min | `GatewayReversalTest`, two lying operators and one down for 10 min | 0 of 50 | All, within two batches |

Three more came from reading the code. The first two have tests, which were not run on the old code:

- The wallet spent an unsettled range to itself after two batches, even if the ledger held its reversal. After a long outage,
  that spend raced the completion for the votes.
- A terminal rotated retries over three gateways, so a silent one blocked a part of its window for 3 s in every round.
- The benchmark's drain could not see a remote gateway's queue, and so could end before the deadline.

The histories of the original runs were gone, so the share of each cause in them is unknown. In the cold-start run no tap was
late and no certificate arrived during the drain, which fits refusals (the first two causes) and not a queue.

**Wrong guess: the window alone explains a slow drain between sites.** With 24 ms round trips, a slow operator outside the
quorum and 150,000 failed taps, the old code drained in about 18 s and the new code in about 11 s. The window collapses only
when the quorum needs the slow operator.

## Does a reversed spend need votes?

Yes. If the ledger returned a voided range without them, an owner could pay merchant A, sign the same coins to an accomplice B,
and have B reverse that spend before A's certificate arrives. A would be unpaid with no equivocator, which breaks P3. The k
votes prove that no other certificate exists. Nor may a guarantor sign inside a coalesced interval, even for a voided spend: it
may have voted for another spend there, whose certificate can stay in an outbox for the whole accept margin.

## What a guarantor may forget

| Option | Why not |
|---|---|
| Keep IDs for longer | Any constant loses to a longer outage, and a busy lock reaches its cap in seconds |
| Keep a keyed 64-bit digest of every spend for the lock's life | About 11 bytes per transfer: state would grow with transfers, not locks |
| The owner signs a "settled below this offset" mark | Changes the spend format, and a wallet does not always learn a tap's outcome |
| Keep certificates that form after a timeout | Lost with that gateway, and useless with fewer than k votes |
| **Ask the ledger which coins are spent before forgetting** | Chosen |

These were reasoned, not built. No safety rule changes. Forgetting still only causes refusals, so the ledger's answer needs no
trust: the guarantor simulation's ledger always claims that everything is spent, and `LockStateTest` uses random answers.

The cost is one lookup of about 21 bytes per member for every 8 spends of a lock that has more than 16, in queries of 256, and 20 instead
of 16 records on average in such a lock. Memory stays bounded in a ledger outage through `max_unsettled_records`. A cheater can
use up that allowance with spends that never settle; honest locks then fall back to the old rule.

Closing a gap changes the totals against which a copy is verified, so sealed shards are skipped.

## Pacing completions

| Design | Result |
|---|---|
| Four rounds of 256, and one under congestion | Goodput in `GatewayOverloadTest` fell from over 1,440 to 74: a constant does not scale with capacity. Never committed |
| A window that follows the queueing delay, and 1/16 of the payments in flight under congestion | 1,410, just below 90% of capacity |
| The same with 1/32 (b899e73) | Passes. But slow payments counted as congestion: beside payments over a 400 ms quorum, 48 of 2,000 returned in 12 s |
| **Cap only while payments are refused; while they are slow, cap for 0.6 s in every 2 s** (12e7adc) | All 2,000. The pauses keep the window's own queue out of its base latency |

Retries do not back off. One entry probes, and its success releases the rest, so recovery does not depend on the outage's length.
The first version kept contested spends for an hour whatever the space. But races beside a dead operator would
fill the outbox in 24 minutes, so they are also given up while it is half full.

## The deadline in the checker

Injected faults cannot define reachability: real machines fail from outside, and `chaos` always has a fault but never loses a
quorum. The history can. Accepted taps show a gateway and k guarantors, and punctual seals show the ledger. docs/checker.md has
the definition. It has three allowances:

- **Whole batches.** A tap that fails just before a seal is reversed in the next batch, and refunded in the one after.
- **At least 15 s,** because calls to the ledger time out after 10 s and tests use batches of 1 s.
- **Backlog.** No design returns an arbitrary backlog in two batches. A batch that returns over 2,000 taps a second for a
  committee does not count, and a counter shows how many taps needed that.

## Two related answers

**A merchant without the reversal key** is now refused. Refusing until the ledger confirms the key would put the ledger on the
path of each merchant's first payment after a restart, so the lookup runs in the background and the gateway accepts meanwhile.

**Another gateway can still accept a reversed spend.** The reversal is decided on the ledger and any gateway takes any payment,
so only a ledger query per payment could exclude it. Telling the group's peers would not cover other groups or restarts. The
ledger's decision stands, so the shopper pays nothing. The loser is the merchant whose own credential resubmitted a spend that it
had reversed, which the SDKs never do.

## Runs

Single runs on one 32-core machine, beside idle-priority builds. None had a violation.

| Workload | Failed honest taps | With a deadline in the run | Result |
|---|---|---|---|
| `races` | 1,420 | 1,420 | At most 2 batches from reversal to money |
| `chaos`, 41 faults | 4,174 | 4,174 | The same |
| `fallback` | 1,029 | 1,029 | The same |
| `outage` | 127,916 | 127,916 | 6 needed the backlog allowance. Payments were back at 95% five seconds after the partition ended, and at 100% after seven |
| A quorum that needs a 400 ms operator, after a 20 s outage at 1,200/s | 29,063 | 29,056 | Drained within 10 s |

## What the simulator found

The network simulation now requires every honest failed tap back within 15 s after the faults, and within two batches without faults.

- **Seed 685, of 3,000: a defect.** A tap was aborted before its intent was durable. The terminal reported that it was reversing
  the spend, crashed and forgot it. The abort is now reported only after the log write.
- **Seed 3796, of 4,000 after that fix: a defect of the monitor.** A wallet with a rolled-back disk signed coins twice, and three
  operators held the first spend without having voted. The monitor now also accepts a refusal that names a spend which really
  conflicts. Only seeds 3700 to 3899 were run again.

In those 4,000 seeds 289,137 taps were returned. The wallet had spent the coins of 2,752 again, and for 44 neither spend was paid at the
deadline. These counts include the wallet that loses its disk.

## What remains

A wallet whose terminal cannot reverse for two batches still spends the range to itself. It now probes the operators first, which
leaves a race between that spend and a late reversal. [wallet-recovery.md](wallet-recovery.md) measures it.
