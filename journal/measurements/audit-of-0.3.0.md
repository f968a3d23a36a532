# Fault audit of 0.3.0

The method is that of [audit.md](audit.md) and [audit-of-payment-rules.md](audit-of-payment-rules.md). All runs used commit `fde3b54`, once each.

**No run lost money or broke a safety rule. All three completed workloads failed on the deadline for a failed tap's money.**

Up to three clusters shared 14 cores, with `-Dsignonce.warmUpSeconds=0 -XX:-AlwaysPreTouch`. That was too many: the load average reached 200, and every
workload began overloaded. `--rate` does not scale the cheaters' rates.

| Workload | Seed | Load | Accepted | Faults and attacks | Unsettled | `failed_tap_returned_late` | Other violations |
|---|---|---|---|---|---|---|---|
| `chaos` | 73019 | 1,000/s | 0/s in the first 30 s | Aborted after about 80 s | Not checked | Not checked | Not checked |
| `chaos` with 500 terminals, 20,000 wallets and 30 s of warm-up | 73019 | 500/s, 120 s | 45,851 of 71,571 | 26 faults, 20 shard changes, 302,594 probes | 0 | 21,821 of 28,232 | 0 |
| `collusion` | 73020 | 200/s, 40 s | 1,972 of 8,110 | 8,033 double spends and 2,051 coin reuses; no double certificate | 0 | 4,232 of 5,868 | 0 |
| `coin-reuse` | 73021 | 200/s, 40 s | 6,538 of 7,939 | 1,641 coin reuses, all refused, also the 860 whose votes were collected first | 0 | 386 of 2,623 | 0 |

| Script | Result |
|---|---|
| `payments.mjs 120 3` | No violation in 21 faults, 1,120 accepted taps, 610 failed taps, 149 replays and 2,034 resubmissions. 13 of 13 corrupted records were detected. |
| `known-faults.mjs` | `variants` passed 12 of 12 cases, `expiry` 2 of 2, and `dishonest` 8 of 8 |

The completed workloads reported no node that exited on its own. The node logs of all runs have 13 ERROR lines, each a halt after an injected power loss or full disk.

## The late returns: not fixed

The checker found no stranded tap. The slowest took 8 batches in `chaos`, 14 in `collusion` and 7 in `coin-reuse`. These are the returns in each batch,
from the first that the checker counts as available after the overload:

| Workload | Batch interval | Returns until the deadline | Returns after it |
|---|---|---|---|
| `chaos` | 10 s | 599; 2,374 | 12,732; 8,154 |
| `collusion` | 5 s | 64; 59; 180 | 310; 214; 1,505; 1,421; 980 |
| `coin-reuse` | 5 s | 114; 248; 676 | 386 |

The gateway and the checker use different definitions of an overload.

- While `AdmissionControl.isCongested` holds, `ReversalSubmitter` and `CompletionWindow` shrink to one reversal for 32 payments in flight. The window also falls to 8 spends
  while rounds of votes queue for more than 50 ms.
- `ReturnDeadlines` counts a batch once at most 1% of the honest taps fail, however slow they are, and also if there are none. It excuses a backlog only above 2,000 returns a second.

In those batches, `chaos` and `coin-reuse` accepted almost every tap, but with medians of about 200 ms or more. In `collusion` the honest load had ended, and the cores
were still saturated. So the likely cause is that reversals were throttled as designed. This is inferred from the counts and the code: the gateways' congestion state was not recorded, and
no run on idle cores excludes a regression. The checker was not changed.

## Not run

- Any workload on idle cores, with warmed-up nodes, or at its full rate; `chaos` with its 14,000 terminals to the end.
- The other workloads, the `honest` suite, the simulators, the mutations and mixed versions.
- Any check of the privacy rules or of the ledger's archive.
- Later commits, among them `8e9349d`, which changes when terminals use spare gateways.

Coins whose votes split (finding 4 of the audit of the payment rules) remain open. This run of `payments.mjs` reported none.
