# Fault audit of 0.5.0

A model that wrote none of the code listed the promises, recorded what clients sent and received while nodes failed, and checked the record. Its clients and checker follow
`docs/protocol*`, share no code with the project, and are not part of it. All runs shared one 32-core machine.

**No run lost an accepted payment, spent a coin twice, or had an honest operator vote twice within the fault model.** It found one false answer, which is fixed, and one simulator seed still fails.
**The audit is incomplete:** [most of its planned runs](#not-run) did not fit into 50 minutes.

## Findings

1. **Fixed: a tap could get the final refusal `reversed` although that very request settled it.** It happened to 3 of 33,665 taps of seed 9202, each over HTTP, while the terminal's reversal overlapped its request.
   The ledger paid the merchant and then paid the shopper back in full, so no amount is wrong. But the [protocol](../../docs/protocol/gateway.md#payments) says that a refused attempt is not settled.
   The cause was found by reading: after a forward without an answer, `PaymentForwarder.weakenOutcome` kept every final refusal of a tap. Since `716ac8b0` that answer is `pending`.
   Only one of six runs before the fix met the race, so the runs after it do not prove the fix.
2. **Open: `simulator/run network 5200255` fails,** and is marked as an expected failure: a failed tap of a wallet with two devices is not back after 15 s, at 4-of-5 with one colluder. At that coin three honest operators hold one other spend, the fourth holds only an interval, and the colluder
   withholds its statement. That matches a documented [exception](../../docs/guarantees.md#money-that-waits), which the simulator's monitor does not allow. It was not verified that a failover made the interval, and a second waiting tap of that lock was not examined.
3. **Fixed: `simulator/run owners 5100035` failed,** because a future captured a simulated power loss. The defect was the simulator's. The seed passes at `af003e41`.
4. **Fixed before the audit: a `returned` event came one batch after its release.** The check reproduced that at `4db18472`, also in the acquirer's feed and in webhooks, and in no run from `daefa3cb` on.

## The promises and their checks

| Promise | Check of the record |
|---|---|
| No guarantor votes twice, and no coin is consumed twice | Every vote, certificate and statement against all others; conflicting spends sent to each node, during and after the faults |
| An accepted payment is paid once, and a failed tap costs nothing | Each answer against the ledger's export, and every key's exact final balance |
| No reclaim displaces a timely certificate | Taps and withheld certificates around the fallback time of short locks |
| A failed tap returns by its deadline, with its event | The export, counted in batches in which at most 1% of the taps failed. Few batches qualified, so mostly the return itself was checked |
| One spend for each payment ID; true final refusals; final reversals | Duplicate IDs, retries and resubmissions at all groups |
| Refunds and payouts take effect once; lists, reports and events add up | Concurrent repetitions, and every page against the export |
| Batches are signed, chained and conserve value | Every header and export hash |
| Only dishonest operators are convicted | The export and the watchtowers' feeds. The 5 s bound was not checked |
| A hold closes once, as answered, and expires in the right batch | Racing captures, increments, cancellations, reversals and expiries |
| An honest deferred tap is paid once; only a proven double spend is denied | Repeated collections, each proof's signatures, and every gateway's deny list |
| The acquirer's requests take effect once, and revoked API keys stay refused | Repeated changes, and old keys at every gateway. A paused, isolated or slowed gateway was excused until 2 s after its fault |
| The acquirer's feed and webhooks deliver every event, in order and signed | Both against the export, with a receiver that fails 3% of the messages |
| A reference is minted or redeemed once, within the cap | Concurrent operations for each reference, and the final balances |
| A recovery or freeze stops the key, empties its locks and displaces no payment | Owners with three locks that tap throughout, forged orders and debits. The 10 s count only batches that qualify as above |
| A revoked voting key counts for no tap after 5 s | The voters of each later certificate |
| No new lock exceeds the largest lock | Every lock of the export, with larger fundings and transfers |
| Nodes recover by themselves | No unexpected exit, readiness within 120 s, and no request that never ends |

The checker detected each of 18 corruptions of a record, in two runs before the audit. It does not cover the SDKs, the commands, key files, access control, limits, bonds' payments or speed.

The faults are kills, pauses, restarts, cut links, empty and old disks, and shard splits, merges and moves, on single nodes and on whole groups. Each node has its own ext4 file system.
A power loss shuts it down without a flush, and a full disk is a real `ENOSPC`. A preloaded library delays `fsync` by up to 3 s, and steps a node's wall clock by up to 25 hours.

## History runs

Each has a 5-of-7 committee with four nodes per operator, mirrored ledger partitions, 1 s batches and 120 scenarios a second. No violation code was ignored. The taps include those that must fail, such as races and those of frozen owners.

| Commit | Seed | Network | Node faults, shard changes | Accepted taps | Result |
|---|---|---|---|---|---|
| `af003e41` | 9201 | 3 gateway groups | 117, 32 | 3,689 of 34,395 | No violation |
| `af003e41` | 9202 | The same | 115, 34 | 3,793 of 33,665 | **3 violations:** finding 1 |
| `af003e41` | 9203 | The same, with an equivocator and an operator that denies its votes | 110, 35 | 1,151 of 34,379 | **105 violations,** see below |
| `af003e41` | 9204 | 2 groups of 0.4.0 (`b9ad34b8`); all 40 nodes upgraded singly in a random order, then faults | 45, 18 | 38,999 of 74,152 | No violation |
| `92f69633` | 9205 | As 9203, without the key's revocation | 54, 13 | 10,812 of 22,816 | No violation |
| `e594d2b6` | 9206 | 3 groups and 4 ledger partitions | 47, 16 | 14,975 of 22,199 | No violation |
| `d7b1054b`, the final code | 9202 | 3 groups | 50, 15 | 9,665 of 23,112 | No violation |
| `d7b1054b` | 9207 | The same | 53, 13 | 8,766 of 22,714 | No violation |

Seeds 9201 to 9204 ran together on 8 cores each, which was too few: the load average reached 220. They say much about failed taps, and little about availability. During the upgrade, 8,307 of 39,780 plain taps failed,
so that run does not show that an upgrade fails no payment. The later runs shared all 32 cores, two at a time.

Seed 9203 was configured wrongly. It also revoked an honest operator's key, which left four usable operators, so 572 transfers and collections never ended (1 violation), and 102 transfers got `insufficient_votes`.
The other two violations are the balances of one transfer of 172, which settled although its last answer was `conflict`. Its wallet asked for the certificate, and such a refusal is [documented](../../docs/refusals.md#pending-with-a-reason) as advice. The checker counts it as final, and was left unchanged.

## Simulator

| Scenario | Commit | Seeds | Failed |
|---|---|---|---|
| `network` | `ffdf3927` | 350 from 5100000 | None |
| `network` | `2d8e4ed9` | 400 from 5200000 | 5200255, also at `af003e41` |
| `guarantor` | `ffdf3927` | 500 from 5100000 | None |
| `holds`, `offline`, `bank`, `lock-limit` | `ffdf3927` | 60 each from 5100000 | None |
| `owners` | `ffdf3927` | 60 from 5100000 | 5100035, since fixed |
| `wide` | `ffdf3927` | 10 from 5100000 | None |

`ffdf3927` is `f005f61a` before a small edit of the warm-up, and is not on the main branch.

## Reproductions of earlier faults

At `92f69633`, on separate processes:

| Scripts | Result |
|---|---|
| The 11 for the faults of 0.4.0: a payment ID charged twice, a return that waits for one gateway, a group in two sites, an idle terminal behind a NAT, two of name resolution, two of memory limits and JVM options, a slow report reader, a URL behind a proxy, and a misreported lock error | All hold, and so do their 11 controls |
| 7 for faults of 0.3.0: three refused payouts or refunds that were paid later, three refused spends that settled, and an API key sent to another acquirer | All hold |

Two scripts were ported, and nobody else has checked the ports. That of the return read a status field that no longer exists. It now pauses the guarantors to keep the return outstanding, also kills every other gateway, allows 15 batches instead of 45,
and requires the `returned` events. That of the API key removed a gateway group from its acquirer, and now initializes the remaining group again.

## Mints and freezes under load

One run of `gates.json` at `e594d2b6`, with seed 9301, 20,000 taps/s for 100 s and the default warm-up. Unit tests at the lowest priority may have shared the machine.

| Measure | Result |
|---|---|
| Taps accepted within 300 ms | All 1,999,097; p50 28 ms, p99 51 ms, at most 234 ms. No violation, and nothing unsettled |
| `scripts/measure-mints` | 10,000 mints were confirmed after 33.5 s, of which the confirmation depth takes about 30. Their repetition minted nothing, and took 5.7 s |
| `scripts/measure-freezes` | 1,000 owners were frozen, with empty locks, after 5.2 s, and unfrozen after 5.4 s |

The mints fell into the measured interval. **The freeze did not:** it ran at the full rate, but ended 2 s before the warm-up did, so the taps' success does not cover it. The checker's counters do include the warm-up: its 5,977 failed taps equal the 5,977 that the workload aborted on purpose, so no other tap failed during the freeze either.

## Runs before the audit

These tested single changes and the harness, mostly on small networks at 20 to 25 scenarios a second, at load averages of 50 to 240.

| Commit | Run | Result |
|---|---|---|
| `6ce5b874`, the branch of the guarantor's background work | One operator with 240 busy locks, small pages and frequent checkpoints and standby copies, under node faults and shard changes. Seed 9101, and 9102 with two nodes of 0.4.0 | None of 94,411 votes was contradicted. With all disks rolled back as a control, 240 of 240 were. One kill stopped votes for 6.3 s, on the overloaded machine |
| `4db18472` | History seed 9001 | Stopped, because the machine was overloaded |
| `4db18472` | 9002 | Finding 4. The checker also misread the documented `height` of a listed capture, and was corrected |
| `2b4968ad` | 9003, 9005, 9006 | Ended by defects of the harness. The partial record of 9005 has no violation. 9006 rolled back or emptied the only disk of three operators, beyond the fault model, and the checker reported the second votes of two |
| `2b4968ad`, `edbc2bea` | 9004 with two dishonest operators; 9007 with 243 certificates that followed their reversals | No violation |
| The branches of freezes and of key revocation | 9008, 9009 | No violation, but fewer than 50 taps were accepted in each |
| `4db18472` | 78 simulator seeds of five scenarios | All passed |
| `4db18472` to `edbc2bea` | 20 reproductions | 16 held. The two-site gateway group failed, and the slow report reader timed out, on the overloaded machine. Two failed in their set-up: one runs 0.5.0 beside a ledger of 0.3.0, and one removes a gateway group |

## Not run

- 4,250 of the 5,000 `network` seeds, 440 of 500 for each of `holds`, `offline`, `bank`, `lock-limit` and `owners`, and 490 for `wide`. One `network` seed costs 5 to 12 s of CPU.
- 158 of the 176 reproductions after the code freeze. Seven of those had held earlier. The ones that upgrade a running network of 0.2.0 or 0.3.0 no longer apply, so no run here opened data of those releases.
- On the final commit, everything but two history runs.
- All 43 single-machine workloads as shipped. So this audit has no run of `gates.json` at 30,000/s, and no measurement of the evidence deadline.
- In the history check: a power loss of all nodes at once, faults that last over a minute, rotations of the reversal key, and failover times.
- A test on real processes that aims at the gateway's latest changes to overload and warm-up, or at a wallet's evicted holds.
