# Simulating the whole network

## Problem

The promises span roles: a tap is safe only if terminal, gateway, guarantors and ledger agree after each of them has
crashed. A run on real processes takes minutes and injects a few dozen faults, and its failures do not repeat.

## Choices

- **Simulate files, not logs.** A fake `RecordLog` would be simpler and faster, but would leave recovery untested. The
  simulated disk sits below the production log, and a crash can interrupt a commit or a recovery at any disk operation.
- **Keep real signatures.** They take 40% of a seed's CPU, and a seed takes about 1 s of CPU for 85 s of virtual time.
  Fake ones would need a switch in the protocol code, and would hide the handling of invalid votes.
- **Observe the network, not the nodes.** Monitors read the votes and receipts that leave a node, so they check what was
  promised to others and do not change when a role's internals do.
- **A different subset of faults per seed.** With every fault always on, few payments get far enough to be at risk.
- **Corrupt real requests.** An exception in a handler halts the node, so an input that decodes but is absurd would be a
  remote crash. Decoder fuzzing cannot find that; an anonymous client in the simulation can.
- **No Ratis.** It has its own threads and clock. A register behind the simulated network stands in for it, so the claim
  that the shard map never loses an update is tested elsewhere.

## Can it fail?

Before the gateway's outbox was replicated, 6 of the first 60 seeds lost an accepted payment, and the three that were
examined had each lost a gateway disk. With replication those seeds passed. The test suite keeps two such checks: rolling
back all guarantor disks must break P1, and rolling back the terminals' disks must break P4.

## False alarms

The vote monitor failed on the dishonest operator's undecodable answers. The audit once found the cheater 39 cents too
rich: the cheater had stopped retrying a submission, so the monitor never saw the receipt of a claim that was paid. The
cheater now retries until it has a receipt.

## The rules for reserves, claims and reversals

The monitors follow the stated rules and the protocol pages. They were written before the ledger and the gateway had those
rules, and then failed on the old behavior: acceptance after a final reversal, withdrawal inside the window, and a convicted
vote after a restart.

- **The cheater starts late.** The first equivocation convicts the colluders, and after that every attack fails for that reason
  alone. So it starts at a random time with a burst, or only after the faults. For the same reason the rule on settled coins
  is checked on each honest vote, and not only on acceptances.
- **Partial payments are checked without their order.** Receipts do not show the order inside a batch. Each spend's paid amount
  has a lower and an upper bound from the heights, and their sum must equal the union of all certified ranges.
- **Deadlines need a healthy network.** They apply from 15 s after the last fault or restart, since a lost call is repeated only
  after its timeout.

Two mistakes of the simulation:

- Traffic began before the wallets had locked their funds, and the faults often kept them from ever doing so. In 200 seeds with
  overload, 110,905 taps ended as `insufficient_funds` and 12,052 were sent. Only the counters showed it. With funded
  wallets, 100 seeds send 51,684.
- Seed 87 reported a late failed tap of a wallet on two devices. An operator had voted for it, and a failover then merged
  that record with an unacknowledged, conflicting one, so its refusal named no spend. That is the specified behavior. The monitor
  now accepts an unnamed conflict if that operator was really asked for a conflicting spend.

Seed 711 missed the deadline of a failed tap behind about 600 bundles from an outage. That was a defect of the servers: gateways sent
about 50 refused submissions per accepted one, and left reversals one or two receipts a second. It was
[fixed in the outbox](gateway-outbox.md), and the 15 s deadline is unchanged.

Four of the eleven mutants in `RuleMutationTest` only falsify the ledger's answers, because a decorator cannot change what the
ledger pays. They show that the monitor compares the right values, not that it would see every such defect.
