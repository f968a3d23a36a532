# Every reported spend is compared with the ledger

## Problem

Evidence for two certificates was late if the watchtowers had forgotten the first and a ledger node was down. The README blamed the mirror's scan of its
snapshot, which grows with the ledger. Reading the whole path showed a larger gap. A watchtower asked the ledger only after a conflict refusal of a spend
*without* a certificate. A second *certificate* was left to the ledger's comparison on arrival, and the ledger takes nothing while either node is down. So
the case that the promise names waited for the whole outage, at any size and with a dead mirror too.

## Options

| Who starts the comparison | Result |
|---|---|
| The gateway, for each certificate without a receipt after a second | Not built. The gateway may be the node that is down, a backlog hides new certificates, and an overloaded primary would get extra queries |
| The watchtower, while it finds a partition unhealthy | Not built. It needs a failure detector, and a healthy partition does not imply that a vote was compared: one outside a certificate never reaches it |
| The watchtower, always | Chosen. The path that an outage needs runs all the time, so it is tested all the time |

| Who answers | Result |
|---|---|
| The primary first | Not built. Two watchtowers would add two lookups for each transfer to the event loop that limits a partition |
| A mirror that replays the whole state | Not built. It would need a second history, because it copies the primary's |
| A mirror with an index on disk | Not built. A lookup in RocksDB takes 9 to 21 µs, about as long as settling the transfer |
| A mirror with an index in memory | Chosen |

## Decision

`find_overlaps` takes an ID and an input for each spend, and returns the few that overlap another certificate. Only for those does the watchtower verify votes
and call `find_conflicts`. Both calls go to the mirror, and after a failure or 500 ms also to the primary.

The mirror indexes the live locks of its snapshot (56 bytes each) and the inputs in the log after it (88 bytes each, in the watchtower's interval trees, because
a list for each lock is quadratic for an owner that spends from right to left). A new spend lies above its lock's consumed coins, so it reads no disk, unless the lock is
newer than the snapshot: then it costs one lookup among the closed locks.

A mirror with an old disk would answer "no overlap" wrongly. Until it has caught up it therefore answers after 1.5 s, so that a running primary wins.
Refusing instead would have lost the case of a mirror that restarts while its primary is down.

**Cost.** A mirror needs the heap of its primary instead of 512 MB. Each watchtower sends about 70 bytes for each reported input (calculated).

## What the new simulation found

`EvidenceDeadlineTest` stops one node after another. Its first run failed 4 of 60 seeds with the default retention, and half of them with a retention of 1 s.

- A subscriber's poll of 10 s that a power loss had swallowed kept it from one watchtower for 13 s. If the other failed meanwhile, evidence arrived late. A poll now waits 1 s.
- Reading the failures showed that a forgotten *claim* was found by nobody, because a lock's history names only the spend that consumed each coin. From rules version 5 on, claims are indexed by lock.
- A later seed showed that a report yielded at most 256 pieces of evidence, repetitions included, so one operator's many votes could hide another's only equivocation. The limit now counts distinct
  pieces, and never excludes an operator's first (`WatchtowerNodeTest.manyEquivocationsOfOneOperatorHideNoOther`).
- The other failures were errors of the check. It ran into a later phase that stops all watchtowers, and it demanded evidence for each pair of spends where the ledger
  returns one certificate for each operator.



## Measurements

Separate processes on four cores of a shared machine at a load average near 90, one run each: 5-of-7 with three equivocators, one partition, and watchtowers that forget a vote after 1 s.
The first certificate is settled, the node is stopped, and a gateway at once accepts the second.

| Release | Live locks | Fault | Evidence against all three after |
|---|---|---|---|
| 0.4.0 | 1,000 | Primary killed | Not within 30 s |
| 0.5.0 | 10 million | Primary killed | 324 ms |
| 0.5.0 | 10 million, nearly all in the mirror's snapshot | Primary killed | 286 ms |
| 0.5.0 | 10 million | Primary paused | 251 ms |
| 0.5.0 | 1 million | Mirror paused | 756 ms |

In the other two large runs the mirror was still copying the newest snapshot, so its index covered about 3 million locks.

The table below has the CPU time for each transfer at 1,500 transfers a second, from three alternating runs on the same four cores. The machine was overloaded and the success ratios ranged from 0.25 to 0.99,
so these figures are rough. They are far above the few microseconds that were expected. The cause was not profiled, and the cost at the peak rate was not measured.

| Role | Before, µs | After, µs |
|---|---|---|
| Ledger, both nodes | 191, 200, 213 | 217, 247, 254 |
| Both watchtowers | 75, 92, 85 | 89, 98, 114 |
| All processes | 1,841, 1,988, 2,074 | 1,933, 2,186, 2,254 |

## Still open

While a partition is down, its new certificates exist only in the gateways' outboxes and the watchtowers' memory. If the outage lasts until the watchtowers have forgotten one, after about
1.6 million later spends of its acquirer, a second certificate of those coins yields evidence only when the partition resumes (`WatchtowerNodeTest.busySourceForgetsNoCertificateThatTheLedgerLacks`).
A compact index would gain a factor of three. Removing the bound needs an index of votes on the watchtower's disk, which was not built.
