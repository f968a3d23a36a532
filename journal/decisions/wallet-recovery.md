# Recovering coins in a wide committee

## Problem

The wallet spent an overdue range to itself without asking anyone. At 3-of-5 one of two spends always wins; at 5-of-7 a tap with
three votes and a recovery spend with four strand each other. Three more faults had one cause, that the wallet tracked spends and
not coins: a restore merged three gaps into one spend that no quorum was clear of, a conflict over 100 coins dropped all 800 of a
payment, and a refused transfer's coins waited for the reclaim.

## Decision

Every coin below a lock's offset that the ledger has not consumed is a candidate, whoever signed it. The wallet reads the
operators' records, cuts the range at their bounds, and recovers each piece that k operators are clear of.

| Choice | Alternative | Why |
|---|---|---|
| Neighbors merge only if the same operators are clear | Merge while k stay clear | A merged piece can have no spare vote. Above 32 pieces the wallet does merge, or two liars could force a spend per coin |
| The recovery spend is a function of key and range | A random payment ID | Retries, second devices, restores and both SDKs sign the same spend, and recognize it in the records |
| A gap's age is one watermark per lock | A synthetic payment per gap | Gaps change shape at every refresh |
| Waiting coins are a list beside the amounts | A further amount | Released callers sum the five amounts |
| Account first, then locks, then spends, applied in one turn | Drop a spend when it is confirmed | By the old code, above depth 1 a recovered range was in `pending` and `account` at once, and a returned tap in neither |

Released guarantors report only an offset, which proves a range clear only above it. Where n = 2k - 1 the wallet still spends
a range that it signed once itself, as it did before. Everything else waits for the upgrade, including a recovery spend that
stopped halfway in a wide committee.

## The offset of a restore

With m = 2k - n, fewer than m liars cannot raise the m-th highest answer. A certified spend has k holders, so that answer covers it
while silent and lying members together are at most n - k. The wallet therefore needs k answers, and waits 1 s more for the rest.

Two departures from "the (2k-n)-th highest":

- At m = 1 that is the highest, and one liar would send every restored or received lock through a recovery. The wallet takes the
  second-highest, unless exactly k answered, when that could miss a certified spend.
- The rank is at most n - k + 1. At 4-of-5 the third-highest would ignore two holders, and the next payment would fail.

## What the ledger's queries do not tell an owner

The ledger answers for a spend whose bytes the caller has. It lists locks by owner, but not spends, reversals or debts. The only other
source is `export_batch`, which would make one wallet download every entry of its partition since its oldest lock.

| Case | What happens | What would close it |
|---|---|---|
| A restored wallet finds a voided tap that more than n - k operators hold | They report only its ID. The range waits as `held_by_operators` until a gateway completes it, or until the reclaim | A query for the voided spends of a lock |
| A merchant cannot fund a reversal after the reversal window | `owed` shows the debt if the wallet still tracks the payment, and it is then tracked until it is paid. The wallet forgets a settled payment after the recovery delay; a later debt is in no field until it reaches the account | A sum of debts by owner, in the owner's partition |

Tracking every payment for ever would make each refresh grow with the wallet's age. `owed` also leaves out payments under rules
version 1, whose refunds the ledger reports as owed even when they are paid. `WalletDelayedReturnTest` covers both rows.

## A pending transfer when the floor rises

At 5-of-7 with three operators down, a transfer stays pending with four votes. If the floor then rose above its committee, gateways refused it
for good. No recovery spend can get five votes and a transfer cannot be voided, so its coins waited for the reclaim.

| Option | Verdict |
|---|---|
| The wallet collects the votes itself | A vote client in both SDKs, and released wallets stay stuck |
| `complete_spends` takes transfers too | Anyone could fill the durable queue with spends that no ledger decision backs |
| **The gateway certifies and submits a transfer below the floor, and answers `pending`** | Chosen. It promises nothing, and the ledger would settle the same certificate from anyone |

So the transfer reaches its recipient. After any other final refusal, the wallet recovers the coins that k operators are clear of.

## The race that remains

The probe is a check followed by an action. In virtual time at 5-of-7, a late reversal arrived at each of 101 instants within
100 ms of the wallet's recovery. These runs preceded the change below, which does not affect a first attempt.

| Operators | Stranded |
|---|---|
| All up | 0 of 101 |
| Two down before the probe | 0 of 101 |
| Two hold the tap; two others answer the probe, and then get no vote request for 5 s | 49 of 101: all that came after the wallet's ledger query |
| Three answer the probe, and then get no vote request for 5 s | 49 of 101, likewise |

So it takes a reversal that is over two batches late, and operators that fail between the probe and the vote. The reversal
must then come before the wallet's spend has its votes. A split among healthy operators is possible too, but none occurred at steps of 2 ms.

The network simulation found one in 300 seeds with overload and a lost site. The recovery spend was refused as overloaded and
resent for 3 s; the tap was voided meanwhile, and the two got three and two honest votes. A recovery spend now gets one attempt
per probe, and none once its tap is voided and can still be certified. If instead only the recovery spend can, it is repeated.

No wallet rule closes the rest: votes are final, and two parties collect them. These were reasoned, not built:

| Option | Verdict |
|---|---|
| Never recover a range that any operator holds | The gaps of a restore and of a conflict would wait for the reclaim, and the last row above remains |
| A guarantor that holds the voided tap also votes for the recovery spend | The two votes are evidence against an honest operator |
| The gateway probes before it completes a late reversal | Narrows the window to one round trip, at the cost of one more in a reversal storm |
| The ledger settles a recovery spend if k distinct members voted for it or for a voided spend that contains its range | Closes it, and also frees the coins outside the overlap of a split race. Any other certificate still shares 2k-n voters with those k. It needs a new kind of certificate in the ledger, its evidence and the checker |
