# Revoking a voting key

## Problem

Every node of an operator holds its voting key. After a leak, the issuer could only retire the operator's committees, and the key stayed valid for their locks: about 60 days.
The goal was one command, and no gateway counting the key for a payment 5 s after that batch, also after a restart or a partition.

## The rule

The issuer registers an identity key once, and that key signs the revocation. Both operations are registrations (credit entry 39), so the export names their signer without a new entry type.
The ledger's settlement does not change, because a vote carries no time. Gateways exclude the key where they exclude convicted ones, in `TallyRule`, except for spends to the owner.
Completions and releases never excluded anyone. Counting a revoked key in a final reversal's k marks keeps the overlap: with r revoked keys, an accepted quorum and the marks share at least k + (k - r) - (n - r) = 2k - n members.

One vote round mixes purchases and spends to their owners, so the tally table separates them, as it does for extra votes. A round asks a revoked key only when such a spend lacks other votes.

## How gateways learn it

The design said to reuse the path of convictions. Only the exclusion could be reused:

| Option | Result |
|---|---|
| Add revocations to `Registry`, which gateways poll and store | The poll runs every 7.5 s with 30 s batches. Wallets, the TypeScript SDK and the group state of 0.4.0 decode that format |
| The watchtowers' feed, which makes convictions fast | Its entries are evidence, and readers of 0.4.0 cannot decode another kind |
| A third version of the group state | It waits for peers only at a start. A paused or isolated gateway would accept on its old state until its next poll |
| **Follow the bound on ledger time: poll the ledger, and the peers while it is silent** | Chosen. It costs two small calls a second for each gateway, and one signature for each change |

Each part was removed in turn, against the eleven fault cases of `RevokedKeyTest` that have 30 s batches:

| Part | The cases that fail without it |
|---|---|
| An answer from the last 4 s is a condition of the time check | Two: a gateway rejoins after an isolation, or restarts during a ledger outage |
| Peers answer while the ledger is silent | Four: a gateway, or all of them, are cut off from the ledger; both restarts during its outage |
| Relays carry the ledger's signed list | One: the whole acquirer is cut off from the ledger |
| The list is on disk | One: the only gateway that knew restarts during a ledger outage |

A relay's answer does not count as recent, because a dishonest relay could replay an old list. The ledger answers without waiting for its mirror: otherwise a dead mirror would keep a restarted
group from accepting, which the time bound allows today.

## What the paper design missed

- **"No gateway" cannot hold without exception.** Gateways must keep accepting during a ledger outage. Two gateways that reach each other, but no node that reaches the ledger, see exactly that. The manual states it.
- **Wallets did not learn anything.** With more than n - k revoked keys, they would have stayed in a committee that cannot pay, and funded new locks there. The registry now lists such a committee as retired,
  so wallets of every release leave it by spends to themselves. Retiring it in the ledger's state was rejected: `operator retire` would then find nothing to replace.
- **A refused revocation must stay refused.** Otherwise an operation signed before the registration could be replayed after it. The ledger stores the refusal, within its budget for keys without money.
- **The new key needs a new name and a second bond.** Committees are immutable and names unique, and the old bond is liable until the old locks expire. The runbook runs both sets of nodes on the same machines.
- A transfer to another wallet that has votes but no certificate when the (n - k + 1)th key is revoked cannot be voided or completed. It waits for the fallback time, as after so many convictions.

## The polls' load on partition 0

Every gateway asks partition 0 twice a second, which made `LaneScalingTest` fail: the busiest ledger node had 572 requests a second with nine lanes, where 546 are allowed. Only partition 0 knows a revocation before its batch, so that poll stays.
Instead, gateways of a network with more than three partitions now poll a random one for the registry, and so learn a registration up to a batch later. With that test's batches of 2 s, the two polls are equally frequent.
With batches of 30 s the registry's poll is rare, so **partition 0 still gains two requests a second for each gateway.** Pushing a revocation to the other partitions at once would remove that.
