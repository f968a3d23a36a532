# A gateway could start without a confirmed revocation

**Found by** an independent tester (a model), from the code. An expected failure in `RegistryDifferentialTest` then showed it.

**Cause.** A change of the [acquirer's table](../decisions/acquirer-api.md) got status 200 on any half of the gateways, and a gateway started after one peer's answer. These two sets need not overlap.

| Faults, all within the fault model | Result |
|---|---|
| Two of three gateways store a change. One is down, the other loses its disk and starts with the third | Both accept the revoked key |
| One of two groups is down during the change, and later starts while the other is down | That group accepts the key, and takes payments with it |
| A new group starts while the older ones are down | The same |

## Options

| Option | Why not |
|---|---|
| A start waits for all gateways, or for more than half | One restart beside a dead gateway, or a group's restart beside a dead group, would stop payments that continue today |
| A gateway with a new disk says so, and its answer does not count | A rolled-back disk cannot say so, and the second row has no lost disk |
| The ledger holds the newest revision | A start during a ledger outage would stop payments |
| **Each group keeps the table as it keeps payment IDs** | Chosen. Status 200 now needs every group |

## The fix

A gateway already takes no payment until it has the [payment IDs](../decisions/payment-id-homes.md) of both peers, or of the peer that holds its promise. The table now uses that recovery, and so adds no gateway that a start must wait for.

- The reply that completes a recovery or a hand-over counts only once the table has been copied from the same peer. If the copy fails, the reply is treated as lost.
- A change is confirmed by two members of every group that may decide with each other. So a member that is bound to a holder confirms nothing that the holder lacks.
- In another group, the member that has the change counts the second one. If the coordinator counted both, one could lose its disk and recover before the other had the change.
- A group that is not yet a home also reads two recovered members of an older group. It takes no payment without such a majority anyway.

**Cost.** A change sends about three calls to each gateway instead of one. A gateway that is still copying payment IDs now also answers reports and reversals with `unavailable`. Onboarding was not timed again.

## What cannot hold

**Status 200 while a group is down.** Suppose that group A confirms a change while group B is down, and that B later starts while A and the ledger are down. B's disks and messages are the same as in a run without the change.
In that run B must take payments, so it takes them in both. One of three has to go: the confirmation, B's payments, or the promise. The confirmation costs least: the running gateways enforce the change at once, and only the answer is 503 until B returns.

**A running gateway that is cut off.** By the same argument, it cannot tell a partition with a change from one without. It enforces the old state until it reaches a gateway that has the change. It accepts no payment meanwhile, because that needs a peer, and one of any two members has the change; but it can
serve a revoked key's lookups and reports, and a payment in the moment between its return and its next poll. A lease would close this for a confirmed change, if the gateway refused all keys after a silence and each change waited that long for it. That was [built later](revoked-api-key-still-acted.md).

**A group that is being added.** A gateway whose `network.json` lacks the new group does not wait for it. The new group polls such changes, so the promise covers it once all gateways have the new file.

The list of `merchant revoke-key` has no confirmation by the gateways' disks. Its durable copy is the file, without which no gateway starts.

## Tests

`RegistryDifferentialTest` now runs the real recovery. Its seeds also start random subsets of the gateways with one wiped disk in each group, and a group alone. Exactly those gateways that can decide payment IDs must authenticate, and they must match the model.
Seven mutants fail. Two of them survived at first, because the periodic poll and the second copy hid them, and each got a scenario of its own.

A test that demanded status 200 from either of two groups now demands enforcement at once, and the confirmation after the group's return.
