# Holds

## Problem

A fare that is unknown at the entry was a payment and a refund. The merchant had the maximum in its balance meanwhile, only its own key could refund, and a refund that nobody sent cost the rider the maximum.
The goal was [holds](../../docs/holds.md) at 120,000 captures a second on six ledger partitions, with every existing wallet, and at no cost to purchases.

## Decision

The first design made a hold an operation of the reversal key, stored with the certificate, and kept the amount in the merchant's reserve. Both parts changed.

| Question | Chosen | Rejected |
|---|---|---|
| What makes a tap a hold | Its payment ID, which the terminal issues and the wallet signs. The payment path and the outbox are unchanged, and the wallet can tell the shopper before it signs | An operation beside the certificate. It needs a second outbox format, and a signature for each batch. If the shopper submits the certificate first and the reserve ends, the return is a debt |
| Where the amount waits | In the owner's partition, in no account. A capture decides there, and the rest returns at once | In the merchant's reserve. Opening and closing would each cross partitions, and balances would show money that is not the merchant's |
| An increment | An independent hold, which the capture lists | A link on the ledger. The increment's certificate could arrive before the hold's, or after its capture |
| A capture's way | The gateway sends all captures for a partition every 50 ms, under one signature, and stores nothing | A signed operation for each capture costs a signature and a verification. An outbox would acknowledge captures that can still lose to the expiry |
| Events | The wire kinds of release 0.4.0, with combinations of fields that those never have | New kinds. Any owner could put a hold into a merchant's events, and stop a gateway of 0.4.0 from reading them |

The marker has 40 bits, so one random payment ID in 2^40 names a hold: one in 106 days at 120,000 taps/s. That purchase would have expired unpaid. A longer marker leaves too few random bits,
so the request states a second time that it is a hold, by a flag or by its HTTP route, and a mismatch is refused. A gateway of 0.4.0 in front of an upgraded ledger has no such check.

## Counterexamples

| Case | Result |
|---|---|
| The shopper takes the certificate to the ledger before showing the payment | The duration starts early. The manual tells merchants to count from the payment ID |
| The hold's certificate is a claim | It opens no hold, and the merchant gets the whole amount as for any claim. A capture answers `not_held` |
| A spend with the marker settled under rules version 4 | It stays a purchase |
| A sweep reported 0 while a hold was open, so the rest reached an abandoned key | Both wallets count open holds as remaining |
| A Java wallet's sweep missed a hold of another device once 200,000 later entries had evicted it | The history copies an evicted hold to the end of its log until the ledger shows that it is closed. Its expiry time is no such proof, because a revoked reversal key extends holds |
| That count read only the last 10,000 history entries | The TypeScript history evicts no open hold. Java reads all 200,000 that it keeps; beyond them `HistoryLogTest` expects a failure, because the log deletes by position and does not learn of every capture |
| A repeated capture with other increments was acknowledged, and left them open | The ledger stores a checksum of the list |

## Measurements

These ran on six cores of a shared machine.

`LedgerBenchmark DIRECTORY 500000 20000 30 0` with `-DbundleSize=100 -DsettlementOnly=true -Dthreshold=5 -DcommitteeSize=7`, in alternating runs with and without `-Dholds=true`. 20,000 a second is one partition's share of the goal.
The figures are of the last round.

| For each tap | A purchase | A hold and its capture |
|---|---|---|
| The primary's event loop | 8.2 and 6.0 µs | 13.6 and 14.0 µs, which is 28% of that thread |
| Log of one node | 198 B | 357 B |
| History of one node | 78 B | 539 B, and 15 B of keys |

The history is the large cost. It stores the spend for the open hold, for its closure and for the merchant's movement, where a purchase is one compressed entry.

`metro.json` and `gates.json` at 3-of-4 with one node for each operator, one ledger partition and 1,500 terminals, one run each:

| | `gates` | `metro` |
|---|---|---|
| CPU for each tap in steps from 3,000 to 8,000/s | 654 µs | 932 µs: gateways +83, ledger +79, load generator +80, guarantors +36 |
| Success in those steps | At least 0.9997 in each | 0.77 in the first, and at least 0.9997 in the others |
| A second run, in steps from 2,500 to 18,000/s | Held 14,000/s, after a dip to 0.73 at 5,000/s. At 18,000/s it collapsed, and failed taps returned late | 0.9989 at 5,000/s. It collapsed at 8,000/s, and had not drained when the run was stopped |

The goal was 0.7 of the capacity of `gates.json`. The CPU time would allow 0.70, but the runs show only 0.57 and 0.36, so **that goal is not met**.
Most of the difference is the capture's own request from a terminal. In a profile, the ledger's loop spent 4% of its time in `Holds.captureHold`.

- `metro-chaos.json` at 300/s and 2-of-3, with 47 faults, had no violation among 46,242 captures and 659 expiries.
- In a profile of `gates.json`, none of 4,969 samples of a gateway and the ledger's primary was in code for holds. The payment path gains two comparisons of the payment ID. No alternating runs have measured that.
- Two runs whose nodes had skipped their warm-up overloaded while their code was still being compiled, and some failed taps returned late. A node's warm-up does not include captures yet.

The time until the rest is spendable had a goal of 1 s at p99. It also counts the returns of failed taps.

| `respend_ratio` | Taps a second | p50 | p99 |
|---|---|---|---|
| 0.01 | 2,500 | 45 ms | 70 ms |
| 0.01 | 3,000 to 8,000, with the failed taps of the first step | 58 ms | 4.6 s |
| 0.1 | 1,500 | 47 ms | 95 ms |
| 0.1, with the generator's new search | 2,500 to 4,500; no measured tap failed, and 24% paid from a rest | 285 ms | 4.3 s, for a reason that I have not found |

## What failed

The only run of `metro.json` on 32 cores collapsed at 21,000/s, with a success ratio of 0.32 and no violation. The load generator used 12 cores. A smaller copy of that run showed two faults of the workload:

| Fault | Change |
|---|---|
| The generator matched a wallet's returns to their causes by a search over subsets, which took 38% of a load thread once a busy wallet had a backlog | The search covers 12 returns. A longer backlog counts in order |
| One wallet in ten paid with each rest at once. That payment is a hold with a rest of its own, so up to 43% of the taps (calculated) came from new locks, each with a signed query and an operation | `respend_ratio` fell from 0.1 to 0.01. That made the workload lighter after a failed run, so it was set back to 0.1. The capacity figures above are for 0.01 |

Holds also count 1.5 times for the number of load threads. The run on 32 cores has not been repeated, so the capacity at the default committee is not measured.
What stands in the way is that second request for each tap, a warm-up without captures, and the collapse beyond the capacity.
