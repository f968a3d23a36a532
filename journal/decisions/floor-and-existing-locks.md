# The floor and existing locks

## Problem

Gateways applied the network's floor on 2k - n to every payment. After the operator guide's steps for leaving 3-of-5, each wallet
was refused until it had moved its funds, and an offline wallet cannot move them. The floor never falls, so nobody could undo it.

## Options

| Option | Result |
|---|---|
| `policy raise-floor` refuses while a weaker committee has live locks | The released steps fail, and for up to 60 days the floor cannot keep the issuer from registering another weak committee |
| Gateways apply a new floor after a grace period | A wallet that is offline for longer is still refused. With two lock lifetimes it equals the next option, with more state |
| Only the ledger applies the floor, to new locks and committees | Chosen. Gateways no longer poll, store and exchange the floor |

Old locks keep the tolerance with which they were created, for at most two lock lifetimes. That is the exposure that merchants had
before the change, and the promise to them is stated for each committee. An acquirer that prefers refusing wallets to carrying
that risk has its own floor, which it can lower again.
