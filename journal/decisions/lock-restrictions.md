# Restricting an owner at the guarantors

## Problem

A freeze or a recovery [was only a release](recovery-and-freezes.md), so it held once each coin had left its lock. [Five things](../bugs/restricted-key-kept-paying.md) delayed that without bound, and the owner controlled three of them.
Higher limits would only have moved the bound. A check at gateways is no fix either, because anyone can collect votes.

## Decision

Guarantors refuse new spends of the owner first, and the recall moves the coins afterward. The ledger signs a *restriction*: an owner, and a range of lock creation heights. Every proof of a lock states that height.

The design on paper left the range open until an unfreeze closed it, and gave restrictions a version. The range is instead closed from the start, at h+1 for an order in batch h.
Every partition applies the order before it closes h+1, and then funds no lock for the owner, so no covered lock is newer. That has three effects:

- An unfreeze changes nothing at the guarantors. One that misses it cannot refuse the owner's new locks.
- A later order only widens the range. Restrictions merge by union, and need no version.
- A restriction can be an ordinary `RELEASED` record of a lock that does not exist, with heights as its coins. The log, replication, copies, splits, standby copies and expiry needed no change,
  and a member of 0.5.0 stores and copies it without knowing it.

The price is that a lock which is funded after an unfreeze, but in batch h or h+1, is recalled. Wallets wait for the seal of h+1. The commands wait for the seal of each order, so they never meet that case.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who gets a restriction | Every committee's shard for that owner, from the order until h+1 is sealed, and afterward while a recalled lock lives | Only committees with a lock: a lock in transit would get its proof before its restriction |
| When a guarantor deletes it | Two lock lifetimes after h+1, like an expired lock | When the locks are empty: that needs a deletion which no old copy can undo, to save the memory of one lock |
| How it travels | The primary polls a complete list once a second, and gateways attach a signed copy to each recall | The settlement feed, which may omit anything. A long poll: a lost connection would cost its timeout |
| The cost of a vote | A flag for each of a committee's 1,024 segments. Only a segment that has held a restriction hashes the owner and makes one lookup | The owner's key as the lock ID: the compliance key could then block a chosen lock's coins |
| Orders from before rules version 6 | Each partition restricts their owners between the same two batches of orders | At its own close of the first batch: partition 0 applies orders earlier, so the ranges would differ |

## The recall

A first pass lists only the gaps of a lock, up to 512 in a step, so any number of adjacent spends costs one step. If coins remain, a second pass lists the spends too, which releases split votes and voided spends.
A step continues once the ledger has k statements, and late statements are still submitted.

One step for a whole lock, whatever its gaps, was rejected:

- Filling 30,000 gaps exceeds a lock's 32,768 records. The table then coalesces them, and an answer that is lost could never be repeated.
- A flag that stands for all gaps is unsafe. A member of 0.5.0 would ignore it and vote against its operator's statement.

The same limit hurt the stepwise recall. It coalesced the oldest spends, which lay ahead of the recall, and joined them across their gaps. A step now coalesces the spends behind it instead.

The ledger's schedule gives committees turns. Each attempt divides a lock's priority by 16, leases grow from 2 to 8 s, and the delay of a held lock doubles from 30 s to 16 minutes. Acquirers share one sorted set of locks and keep a cursor, so a first query copies nothing.

## Costs

- Each primary makes one more call a second to each of its ledger partitions, and each refresh of a wallet one more query.
- A guarantor keeps one record for each restricted owner and committee for two lock lifetimes, also for an owner without locks. So operators learn which keys are restricted.
- Statements have two queues, and can take twice the CPU time.
- Coins that a silent operator's statement would have released can wait up to 16 minutes after its return, if they have waited as long before.

## Measurements

One run on real processes at 3-of-4, with three gateways, one operator down and 60 anonymous connections that flooded each other operator. It shared four cores with a build, so the times are upper bounds and no benchmark.
In each case all three operators refused a new spend 2 s after the seal.

| The owner has | From the seal until all unvoted coins had left |
|---|---|
| One lock with 30,000 adjacent voted spends | At most 2 s |
| One lock with 30,000 voted spends and a gap after each | 7.7 s |
| 20,000 locks | 19.1 s |
