# Deferred taps

## Problem

A gate without a network admitted nobody. It cannot get a quorum, so it cannot say `accepted`, and a stored payment was not even safe from an honest shopper: a wallet releases
the coins of an unanswered tap after 7 s. The plan was a capped consent from the wallet, limits at the terminal, and a deny list fed by proofs. It had been reviewed only on paper.
[Offline gates](../../docs/offline.md) describes the result.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Where the consent goes | A second object around the unchanged `Payment`, asked for only by an offline invoice | Inside the spend: every guarantor and the ledger would change for a promise that binds only the wallet. With every tap: a second signature for each, old wallets could not pay, and the coins of each failed tap could wait for hours |
| The result | Its own call and type, `defer` | A new status of `submit`: a program that treats everything but `refused` as paid would take a risk that it never chose |
| Where the limits are | At the terminal | At the gateway, which cannot enforce them during the outage, and should collect a valid payment whatever its size |
| Ledger time | The gateway's bound, grown by the local clocks, in memory only | A stored bound: after a power loss nothing bounds the elapsed time |
| The deny list | Stored at each gateway and pushed to the others as proofs. An empty list sends no message | On the ledger: a new record and rule for data that only one acquirer uses |

A terminal without limits sends and stores nothing new, and its invoice has the same bytes. With limits, it sends one small request every 2.5 to 5 s, and keeps the coins of its taps in memory.

## Counterexamples to the plan

1. **"Log either the deferred tap or its reversal" loses money.** A cheater shows the same coins twice at one gate. The second tap is refused, its reversal reaches the ledger first and returns the coins,
   and the first tap is lost. So `coins_seen` logs nothing. For the same reason the coins of refused and of failed online taps count as seen: their reversals are already on the way.
2. **That rule first let anyone block a victim.** A timed-out online tap was never verified, so a forged spend of a whole lock marked it as seen. The terminal now validates a failed tap first.
3. **"A restore leaves no second signature" is false.** A restored or copied wallet does not know its deferred tap, and signs the coins again. That is a valid proof against an honest owner. So a denial
   applies only offline, ends after 30 days, and the manual warns against fines.
4. **A conflict need not end.** Two deferred spends that are collected at once can split the votes. Neither settles, so the ledger has no second spend, and no refusal is final. The gateway therefore also pairs
   conflicting taps among themselves. A tap without a final answer is *blocked*: it is repeated rarely, and stops counting towards the total, or one cheater could disable a gate until its lock's fallback time.
5. **A valid payment need not be collectable.** The acquirer's floor or convictions may rule out its committee. The policy lists the accepted committees.
6. **The deny list does not bound the loss.** A cheater who releases the coins leaves no proof, and a new key costs nothing. Only the limits bound it, and they apply again in each outage.

A review found that a gateway that takes payments but serves no policy yet answered `UNAVAILABLE`, which made terminals offline for the whole upgrade. Now any answer other than that ends the offline state.

## Draining a backlog

Deferred taps take the ordinary payment path, so each gateway limits how many it has in progress. The window grows while their own latency is low, and shrinks when it exceeds a fifth of the deadline or online taps queue.

100 gates reconnect together, each with 10 further double spends. 3-of-4, ten nodes and the generator on 6 cores, single runs:

| Taps for each gate | Online taps/s | Window | Drained in | Online taps accepted in 300 ms | Online p99 in the worst second |
|---|---|---|---|---|---|
| 10,000 | 2,000 | Adaptive | 53 s | 238,851 of 238,851 | 161 ms |
| 10,000 | 2,000 | Adaptive, after admission began to refuse only for a standing queue | 49 s | 238,851 of 238,851 | 205 ms, before the gates reconnected |
| 2,000 | 1,000 | Adaptive | 15 s | 49,799 of 49,799 | 140 ms |
| 2,000 | 1,000 | None | 15 s | 39,956 of 49,799, and 6% in the worst window | 315 ms |

Each of the 1,000 double spends was reported with a proof. The drain was not measured with wide committees or between sites, where the latency floor is higher and the same window moves fewer taps.

## What remains

- The SDKs defer no hold. It would be collected like any payment, but its capture could be neither made nor refused finally while the tap is pending or lost.
- The tap that meets a fresh outage times out, because its invoice asked for no consent. A terminal that is idle notices the outage within 10 s.
- A terminal that restarts while offline defers nothing.
- A gateway that restarts while the ledger is down serves no policy until it has reached the ledger.
