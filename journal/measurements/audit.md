# Attacks and the audit

The promises are listed in docs/guarantees.md. They were checked in two ways: by
reading the servers, and by recording clients under faults and giving the record to the history checker.

## Can the check fail?

A run with one copy of each shard, and one node restored from a 2 s old disk, is outside the fault model and must break
P1. Honest traffic saw nothing: 1,488 of 1,488 payments succeeded. The conflict probes found 133 double signatures.

## Found by reading

| Finding | Consequence | Result |
|---|---|---|
| Host names were resolved on the pool that verifies signatures, and an operator's routing table may name any host | One dishonest operator could stall every payment of a gateway | Fixed: a resolver queue per organization |
| Anonymous connections shared one limit with replication traffic | A connection flood locked out an operator's own nodes | Fixed: separate quotas. One client can still use up the anonymous ones. |
| A wallet reported a transfer as refused after an earlier attempt had ended as pending | "Refused", yet the money moved | Fixed: only a first and only attempt can be refused |
| A raced spend with one operator dead was retried until the fallback time | Races filled the completion outbox, and then every honest reversal failed | Fixed: abandoned after 9 minutes |
| Watchtowers forgot votes after 15 s even with free memory | No evidence for certificates 21 s apart while the ledger stalled | Fixed: votes stay until memory is needed |
| A gateway accepts for a merchant that has no reversal key | That merchant keeps the money of a pending tap | Documented, not enforced |

Suspected and found safe: a rolled-back Ratis voter can lead the same term twice, but only if that term committed
nothing, and Ratis takes no client write before a term's first entry commits. A payment without a lock proof would
bypass the height check of a reopened shard, but such a shard demands the proof. Log segments are renamed before their
directory is synced, but recovery syncs the directory first.

## Found by running

With one slow and one silent operator and only 20 races a second, a failed tap's money took up to 10 batches to return.
Raced spends waited for the silent operator and shrank the gateway's completion window to three entries. Fixed: a slot
ends at k answers, and retries have the lower priority.

Five workloads with random parameters (2-of-3 and 3-of-4, overlapping committees, 1 to 3 ledger partitions,
confirmation depth 1 to 4, link delay and loss, every attack, 25 to 41 faults each) had no violation and nothing
unsettled. One left 243 of 23,639 failed taps stranded until the fallback time. Its ledger was down for most of a minute
and each wallet paid about once a second. The likely cause, not confirmed: guarantors keep a spend's ID only for 60 s or
16 later spends, and refuse the completion after that.

## Runs on a shared machine

Other work ran on the same 32 cores, so these latencies and success ratios are only indications. No run had a violation
or an unsettled payment.

| Workload | Commit | Success | Notes |
|---|---|---|---|
| `fallback` | 6ff9d82 | 1.0 | 100,480 reclaims; all 4,923 taps inside the margin refused; 483 withheld certificates settled and 60 refused after the reclaim |
| `equivocation` | earlier | 0.9976 | 2,400 double certificates, each with its evidence within 604 ms, with one watchtower dead for 30 s |
| `races` | earlier | 0.017 | Load average 120 |
| `races` | 6ff9d82 | 1.0 | 66,044 races; p50 25 ms, p99 55 ms |
| `races` without its `cheating` section | 6ff9d82 | 0.994 | p50 18 ms; p99 26 to 48 ms per 10 s, and one stall that raised the total to 101 ms |
| `chaos` | 6ff9d82 | 0.795 | The machine was frozen for 20 s. Apart from that, a paused gateway together with a slow disk cost 3 s of traffic, refused as overloaded. |
| `overload` at 40,000/s | 6ff9d82 | 0.089 | Just after that freeze. Goodput fell to 727/s, and success was 0.62 at 20,000/s afterward; 67,283 failed taps were still stranded at the end. |
| `equivocation` | 6ff9d82 | 1.0 | 2,401 double certificates; evidence within 348 ms |

## Runs on a machine of their own

Commit 5f8ce23, 32 virtual cores, one run each, no violation and nothing unsettled. The host was oversubscribed, so the
table gives the time that the virtual cores waited for it.

| Workload | Success | p50, p99 | Median p99 of a second | CPU time, wait |
|---|---|---|---|---|
| `chaos` | 0.665 | 31 ms, 1,073 ms | 75 ms | 3,198 s, 1,779 s |
| `races` | 0.9983 | 41 ms, 138 ms | 65 ms | 2,187 s, 273 s |
| `races` without its `cheating` section | 1.0 | 23 ms, 50 ms | 36 ms | 1,502 s, 56 s |

The gateways refused 220,244 payments of the `chaos` run as overloaded. The floor of their limit was then raised, and
terminals got a throttle.

**The target that races raise the honest p99 by at most 1.2 times is missed:** the factor was 2.8, or 1.8 for the median
second. The cause was not profiled. CPU per honest transfer rose from 871 to 1,482 µs; each race adds direct vote
requests, at least one tap, and usually a reversal and an attempted completion.

## The repeat after the last fixes

Shared machine, one run each, no violation and nothing unsettled.

| Workload | Commit | Success | Notes |
|---|---|---|---|
| `chaos` | 5fba903 | 1.0 | 778,118 payments, p99 69 ms; 41 faults, 26 reconfigurations, 276,789 probes |
| `races` | 5fba903 | 0.991 | 66,037 races; p99 199 ms at load average 48 |
| `equivocation` | 4d3c495 | 0.973 | Load average 41; 2,401 double certificates, evidence within 1,349 ms |
| `fallback` | 4d3c495 | 1.0 | 100,496 reclaims |

`overload` was not repeated here; see [gateway-overload.md](../decisions/gateway-overload.md).

Two runs of `races` left 134 and 51 failed honest taps stranded until the fallback time, without any fault. The likely
cause, not confirmed: the busiest wallet pays hundreds of times a second, so it reaches a guarantor's bound of 4,096
exact records per lock within seconds, and beyond 32 gaps the oldest gap is closed.

## Repeated after the last fix, on an idle machine

At 5fba903, one run each, with no violation and nothing unsettled. `chaos` with seed 2 and a rolling restart of 29 nodes had a
success ratio of 1.0. So had `races`, with a p99 of 35.6 ms against 27.1 ms without cheating: 1.31 times, where the target is 1.2.
The races raise the total CPU by 58% and watchtowers' fourfold; that was not profiled further. Five of that run's 1,355 failed
honest taps stayed stranded.

# The second audit

Its scope was what the first had skimmed or left out: the guarantor, the watchtower, the log and snapshot code, the HTTP
API, the console and the TypeScript SDK. The audit against the libraries' sources is
in [library-audit.md](library-audit.md).

## Can each promise's test fail?

[scripts/mutations.py](../scripts/mutations.py) removes one check at a time and runs the tests that docs/guarantees.md named
for it. **Ten of the first 60 mutations survived.** The code was right in all ten cases, but nothing would have noticed a
regression. Most matter only together with a second fault, which random scenarios rarely produce. Each now has a direct
test (`VotePreconditionTest`, `AcceptancePreconditionTest`, `WatchtowerNodeTest`).

| Role | Check that could be removed |
|---|---|
| Guarantor | The primary waits for its own `fsync`; a backup compares its incarnation; a lock is deleted only below the committed floor; a reopened shard demands proofs |
| Gateway | The peer's `fsync`; acceptance needs two copies; the time rule at the moment of acceptance; the 6% growth of the time bound; a conviction during a round |
| Watchtower | Evidence is durable before it is published |

The conservation check of a batch had no test either. The checker depends on no other module. Two of its 32 violation
codes had no test, and it counted repeated evidence toward the feed's limit, which could have excused missing evidence.

## Found by reading

| Finding | Consequence | Result |
|---|---|---|
| A watchtower indexed valid votes of any key from anonymous callers, and compares a spend with every overlapping entry | By calculation, about 30 reports of 1,024 overlapping spends fill the heap, which ends P2's evidence | Fixed: only registered, unconvicted operators, one vote each |
| The TypeScript wallet reported a second gateway's refusal as final, and sent a refused transfer again in `synchronize` | "Refused", yet the money moved. The first audit had fixed the same defect in the Java wallet | Fixed |
| One API key could not be revoked, and a terminal's key reverses any of its payments | A leaked key could take back a terminal's sales until all keys were replaced | Fixed: `merchant revoke-key` |
| Refund IDs with unpaired surrogates all hashed as `?` | A second refund was acknowledged and not paid | Fixed: refused |
| Gateways in the fault wrapper served no HTTP | No fault run could cover the API | Fixed |
| Ctrl-C before the demo's script had ended left its directory | | Fixed |
| An anonymous vote report may hold about 40,000 signatures | Seconds of one worker, during which evidence can wait | Documented, not fixed |

For revocation, a list of revoked tokens was rejected: tokens are derived from the holder, so the replacement would have
needed a new terminal ID and could not have reversed the old key's pending taps. The token now also covers the holder's
revocation count. The wire format and the tokens of unrevoked keys are unchanged.

Nothing was found in the guarantor's sealing, copying and forgetting, in the log's recovery, or in the console. Suspected and
found safe: extreme cursors, heights and spend IDs in HTTP requests, whose exceptions would halt the gateway; and lock keys
that are truncated to 128 bits, since a colliding lock has no proof that a receiver accepts.

## HTTP and TypeScript clients under faults

`ClientFaultTest` runs 16 HTTP terminals and a TypeScript process beside a workload. The process is killed after every few
dozen acceptances. The test fails if the TypeScript terminal does not resume its reversals. Its first version did not
notice a gateway that answered "accepted" after its own timeout, because the terminal had always given up by then; the two
timeouts are now drawn independently, and it does.

When the checker began to fail runs with stranded taps, this test failed: the process had been killed between the wallet's
signature and the terminal's intent. Nobody reverses such a tap, and the TypeScript wallet, unlike the Java one, did not
spend the range to itself. Its manual listed that as a limit, but a failed tap must cost nothing, so `synchronize` now does. The
checker knows no honest wallet that signs a range twice. So the test's script checks the return of those ranges itself,
and always adds one tap that no terminal receives.

The HTTP, TypeScript, console, packaging, guide and quick-start tests passed pinned to two shared cores at 209d24f.

## The changes for speed

Every change to code, tests and workloads from ebfab54 to aa0b4e1 was read: the bucket-method batch verifier and its point
hints, the lock table's append path and block pool, forgetting guided by the ledger, grouped ledger commands, admission,
hedging and the completion of failed taps. None weakens a signature check, an `fsync` or a replication rule.

| Finding | Result |
|---|---|
| Keeping contested completions for an hour let races during an operator's outage fill the outbox and block honest reversals | Fixed in ee3429b |
| `OverloadThrottleTest` waited 12 s instead of 2 s before it asserted its bound | Again 2 s, but counted from the throttle's new 3 s onset, and its model queue holds at most 1 s of abandoned work |
| The deadline of `backlogOfAnOutageDrainsOverSlowLinks` grew from 10.1 s to 12 s | Restored; only the new case with payments has 12 s |
| `workloads/overload.json` overloads for 10 s instead of 20 s | Left: its rates are twice as high, the terminals' throttle is off and the heaps are fixed |
| The checker sets a failed tap's deadline only in batches in which at most 1% of taps fail and no backlog drains | Left and documented: a system that keeps failing taps is held only to returning the money by the end of the run |
| The simulator's monitor excuses a failed tap that an operator refused for a spend it had recorded without voting | Accepted: the owner must really have signed that conflicting spend |

## Recorded runs

All ran on one shared 32-core machine. The checker found no violation in any, and no accepted payment was unsettled.

| Commit | Workload | Attempts | Success | p99 (ms) | Faults + shard changes | Also |
|---|---|---|---|---|---|---|
| aa0b4e1 | `mixed`, with HTTP and TypeScript clients | 299,009 | 0.9830 | 354 | 34 + 12 | 76,289 probes, 5,174 races, 1,011 double certificates, evidence within 1,069 ms |
| aa0b4e1 | `chaos`, seed 4712 | 778,610 | 1.0000 | 40 | 47 + 25 | 290,482 probes |
| aa0b4e1 | `races`, seed 4712 | 600,442 | 1.0000 | 34 | 0 | 66,064 races, no double certificate |
| aa0b4e1 | `equivocation`, seed 4712 | 300,350 | 1.0000 | 45 | 1 | 2,400 double certificates, all claims paid, evidence within 421 ms |
| aa0b4e1 | `fallback`, seed 4712 | 239,337 | 1.0000 | 32 | 20 | 100,480 reclaims |
| c94756b | `mixed` | 298,818 | 0.9916 | 285 | 34 + 11 | 19 of 12,728 failed taps stranded |
| b11b5ee | `mixed` faults at 4-of-5 and 30,000/s, seed 4711 | 4,021,388 | 0.2733 | 1,548 | 24 + 10 | 12 of 630,120 failed taps stranded; one shard change failed |

At aa0b4e1, `mixed` had 9,915 HTTP taps, 315 HTTP refunds and 5,607 TypeScript taps across 122 kills. None of its 12,717
failed taps was stranded. The slowest took five 3 s batches; 2,433 of them, the TypeScript ones, carry no time and so had
only to be back by the end. In `chaos`, `races` and `fallback` every failed tap was back within two batches.

The last two rows predate the checker's deadline, which would fail them. Their histories were not kept, so the causes of
those stranded taps are inferred, not shown: early forgetting, taps that a cheater's terminal never sent, and the TypeScript
wallet's missing recovery. The last run overloaded the machine on purpose, to reach the large-batch paths under faults, and
was not repeated on the final code.

At aa0b4e1, 2,000 seeds of each simulator passed (from seed 700,000), and the tests detected all 68 mutations. No server or
client code changed after it. No fault run covers the HTTP evidence stream.
