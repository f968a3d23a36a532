# One home for each payment ID

## Problem

Each group assigned payment IDs by itself, and compared them with the other groups while it collected votes. A group had to accept without the others, so it stopped
waiting for a gateway after 100 ms. A pause of 150 ms therefore let two groups accept and pay both spends of 34 to 39 of 40 pairs, on real processes.

Four earlier fixes had each added a case: lookups on the ledger while a peer was down, a scan of the ledger's newest IDs, confirmations, and discards of recovered
certificates. All tried to prove that no other spend existed by asking nodes that might be silent. They also made each batch wait for every gateway of the acquirer.

## Options

| Option | Result |
|---|---|
| The ledger decides | A shopper settles one unit under the ID first, and gets the goods for free. Payments would also need the ledger |
| Only the terminal guards its IDs | Deletes the most code, but an integrator who uses order numbers charges twice |
| Every group must answer | One silent group stops all payments, and the calls grow with the square of the gateways |
| Raft in each group | An election after a leader's pause takes longer than a tap, and an old disk still breaks it |
| **One home group, with a write-once register for each ID** | Chosen. [The rules](../../docs/payment-ids.md) |

The cost is availability. A group without a majority now fails its share of the IDs at all groups. Two gateways that restart while the third is down wait for it; they
used to read the ledger instead, and could charge twice. So does a gateway that returns just as one of the other two has died, because the survivor is bound to the dead one.

## Choices within the design

**Ask both peers at once.** The outbox asks one and hedges. Here a second call costs 18 B an ID, removes the hedge delay, and lets the third member count payments for the expiry.

**Ask after the validation.** Asking at admission would save about a millisecond, but let a forged spend take an ID. Asking after the votes would keep the ID of a refused spend free, as
0.4.0 did, but adds a round trip and an fsync to every tap. The guide has always demanded a new ID for each try.

**A restart copies from a cursor.** A cursor is only current if members read each other's journals all the time. The first plan merged those entries as a recovery does, which would make
every race contested within 100 ms and leave the winner's retry pending. A differing value now only marks the key as disputed, and becomes contested at the next recovery or promise.
A cursor has one position for each process of the source, because a source with an old disk uses positions again.

**Renewal.** Renewing an entry in place is invisible to a holder whose cursor has passed it: the holder would drop the ID and later restore a peer without it. So a renewal is a new
entry. If every copied entry renewed too, two members would renew each other's entries forever. One bit therefore marks the entries that were only read in the background.

**Later payments.** Copied entries may be older than those that they follow, so only IDs that a member was asked about count toward the 500,000.

**A switch copies a share.** The first version merged the whole tables of all groups into every member. A review showed that this fills a heap that is sized for one share, which then
refuses payments and stalls the switch. Keys are secret hashes and must stay those of 0.4.0, so the home cannot be derived from them. Each entry got 15 bits of the public hash, for 2 bytes.
Entries from 0.4.0 lack them and go to every home; they are about a million for each group.

**A new group needs all three gateways.** 0.4.0 let two new disks form a group. If a member that never started meets one that lost its disk, that forgets decisions after a single loss.

**The upgrade.** A gateway of 0.4.0 agrees only to IDs that come with an outbox record. An upgraded member sends it an empty bundle, under a sequence number that its heartbeats
report as finished. Refusing payments until two members are upgraded would have needed no such call, but idles a third of the group for as long as an operator watches the first node.

## What failed

- After a pause of the whole group, each member found both peers silent, and they bound themselves in a cycle. Nobody could decide until the releases. The simulated recovery from a pause fell to
  a success of 0.64. Silence is now measured on a clock that stops while the process does.
- The hedge delay was capped at 80 ms, which is below a decision at a home in other sites. Every call would have gone to all three members.
- A member that follows its peers but is never asked counts no payments, so nothing expired and its table had no bound.
- With the third gateway down, a restarted member was ready up to 200 ms before it held its peer's promise again. Restarting that peer in the gap stopped the group until the third returned.
  Readiness now includes the hand-over. Storing the promise would also close the gap, but an old disk could then hold one that was released.
- A stop waited for the hand-over only if a peer was already known to be missing, and trusted replies of a peer's previous process. It now needs replies to calls that began after the signal,
  which costs one round trip and one 20 ms poll. Its limit rose from 2 s to 5 s, because detecting a pause alone takes a second of running time.

## Tests

`SlipMutationTest` compiles the real classes with each of 21 slips, and runs a schedule of faults that the real classes pass and the mutant fails with two winners. Three slips
concern the expiry and five the layout switch. `HomeSimulationTest` races spends under random faults against a map, with a window of 8 s and groups that are added meanwhile.

## Cost

One thread filled a table at a simulated 40,000 IDs a second for 22 minutes, on a 32-core machine with a load average above 70, so the times are upper bounds.

| Measure | Result |
|---|---|
| Entries | 37.2 million, at 24.6 B |
| CPU for an assignment, with the index's growth | 0.93 µs |
| CPU for an expiry | 1.24 µs |
| Longest batch of 400 assignments; longest expiry of a block | 9 ms; 18 ms |
| CPU to build the whole table, as a restart does | 35 s |

The index has 2,048 shards of different sizes, so no step rehashes more than about 20,000 keys. The times are mostly cache misses; loading a batch's slots ahead of their use is untried.
