# One payment ID was charged twice

**Found by** independent testers (models). After an ordinary restart of one gateway, 125 of 200 second spends were accepted. After the loss of
one disk while a peer was down, one was. Reading found a third case: a crash of the group within 100 ms of an acceptance.

| Cause | Fix |
|---|---|
| A starting gateway pushed its whole table. Its peers took the entries that they had dropped for new ones, and dropped recent ones | A generation has an epoch, in the log and on the wire, and an entry joins its own epoch. A starting gateway pulls, and streams only new entries |
| Nothing waited for the IDs, so an empty table answered "free" | A gateway assigns nothing, for itself or a peer, before it has copied them. A new disk needs both peers |
| The log was written in the background | Both gateways sync the ID before the acceptance, in parallel with the outbox |
| An old disk beside a peer that was down or isolated looks like two current disks | Until the third member is back, each payment first fetches its ID from the ledger |

Waiting for the third member in the last case would be simpler. It would also keep a group down after a power loss that one machine does not
survive. A first version trusted a running peer that had lost the other two more than a second apart. A tester broke it: the first
can return, and accept with the second, while that peer is paused. Now any second without a peer counts.
Where two peers disagree on an ID, a new disk marks it as contested: its lost vote may have been either one.

**Cost.** A second fsync for each batch on both gateways, and twice the fingerprint traffic; neither was measured. Log records of version 2, and
method 442. A new disk takes no payments while a peer is down. After a restart while a peer is down, both running gateways [need the ledger for a while](two-gateways-need-the-ledger.md).

**Tests.** `RecentSpendsTest`, `PaymentIdRecoveryTest`, `FingerprintLogTest`.

A later tester (a model) showed two more cases in which a gateway that missed a payment counted as complete. `FingerprintCopier` checked for isolation only once it was complete; it now also repeats the copies that it made before one. `FingerprintReplicator` measured only the answers to its own calls, although IDs arrive in its peers' calls; a peer is now silent if either is missing. `PaymentIdRecoveryTest` has both.

It also shows that a payment that is in flight as the restored peer starts skipped the lookup. Answering it with `pending` failed, because its certificate had already taken the ID, so its retry was accepted. The gateway now checks again before it assigns the ID, and answers `unavailable`. A spend that had been assigned the ID earlier keeps it.

## At another group

Groups did not compare IDs (`AcceptedRetryTest`). `PaymentIdChecker` now asks the other groups' gateways while a batch collects its votes. Each reports its
assignments and the claims of its own open checks, so two concurrent spends cannot both miss the other. Both may be `pending`.

Returning the second settled spend afterwards would cover every case, and was rejected. Both taps may have returned `ACCEPTED`, and then both must stay paid.

A reversed spend at first contradicted nothing. An independent tester (a model) then had another group accept a spend that the first had refused as final. A reversal now frees the ID in no group (`AcceptedRetryTest`).

**Cost.** Method 445. With several groups, each batch makes one call to each gateway of the others, and waits for the slowest, for at most 100 ms by default. One group pays nothing.

## What cannot hold

In each case the gateway has the same state and messages as in a history with a fresh ID, which it must accept without waiting for the ledger.

| Case | Why the first spend is invisible |
|---|---|
| The other group is down, cut off or not upgraded | A group must accept alone. Guarantors cannot decide, because two spends may have different committees |
| Over 505,000 later payments | The state is bounded, so two sets of past IDs share one state. A disk index would only move the bound, at 55 GB a day for 40,000 payments a second; it was not built |
| A member runs 0.2.0 | It acknowledges a copy without checking it, and streams its IDs up to 100 ms later. Two such members accept without any new code |
| An old disk, and the other holder is down with the unsettled certificate | See [the two histories](two-gateways-need-the-ledger.md#what-cannot-hold) |
