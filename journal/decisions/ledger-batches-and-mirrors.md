# Ledger batches, bonds and mirrors

These choices were made by argument and checked in the simulator; the rejected options were not built.

**Spends apply on arrival.** Queueing them until the batch ends would need a backlog in memory and a pause to drain it.
Applied on arrival, a receipt carries the outcome, evidence needs no batch, and a spend with a receipt precedes every later
reclaim by construction. The close waits behind submissions that are still being verified.

**Credits arrive in the batch that sends them.** Delivering them one batch later saves a round of calls, but a new lock
would take two batches and a refund three. A failed tap's money has to be back within two.

**Time comes from the closed height.** A partition may not have heard of the newest seal, so its sealed height is too low
for an upper bound. No batch is sealed before every partition has closed it, so any partition can report its closed height.

**The minimum gap runs from a seal to the next close.** Spacing only the seals would let reclaims run right after a
delayed seal, earlier than a receiver's bound allows. The cost is that sealing time counts against the 5% catch-up.

**The wall clock only picks a delay between `interval / 1.05` and `interval`.** Waiting until the wall clock reaches the
batch's time would stop the ledger for a day when that clock is a day behind.

**All bonds are in partition 0, not at the hash of their key.** At 4-of-5 a claim has three equivocators. With their bonds
in three partitions, the claim is either split blindly or paid more than once. Bonds see almost no traffic.

**The mirror receives only records that are durable on the primary.** Writing both at once would save one fsync of latency,
which no payment waits for. In sequence, one log is always a prefix of the other, so recovery takes the longer one and never
truncates. Each record holds the checksum of its predecessor, so comparing one record detects divergence.

## Can the tests fail?

Six mutations were tried: not waiting for the mirror, not syncing the history file before a snapshot, letting the close
overtake submissions, dropping queued reclaims from the snapshot, ignoring the mirror's session token, and acknowledging on
the mirror before its fsync. The random fault test and the scenario tests caught the first four. The last two survived,
because each needs two events within milliseconds, so `RecoveryTest` now scripts both and catches them.

`RandomFaultsTest` passed 1,500 seeds before the spend history was rewritten and 600 seeds after it.

## Releasing a bond

A bond could be released as soon as the operator's committees were retired, while their locks were still spendable. Counting live locks
is not enough, because a second certificate of a fully spent lock is timely until its fallback time. Tracking each committee's latest
fallback time is exact, but then one cent locked for a century holds every bond. So the fallback time is bounded at two lock lifetimes, and
the release waits for that bound. One lifetime would refuse honest wallets, which add it to an upper bound of ledger time.
