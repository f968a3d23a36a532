# A further certificate adds its equivocators to a claim

## Problem

A claim was against the equivocators of its first certificate. With more than 2k-n colluders, a cheater could submit a certificate of its victim's payment that
omits the operators with large bonds. The gateway's certificate then convicted them, but their bonds paid nothing.
[Each fix](../bugs/repeated-certificate-yields-no-evidence.md) needed a new message between partitions, which rules version 5 now allows.

## Decision

A claim stores the members whose votes it has compared. For a certificate with other members, the ledger publishes their evidence, and sends the equivocators to the bonds in a
*claim extension*. A repeated certificate has no new member, so it reads nothing and opens no second window on a bond.

The difficulty is the unpaid amount. Partition 0 forgets a claim when its last window ends, and the spend's partition hears of a payment up to two batches later.

| Option | Result |
|---|---|
| Use the amount of the spend's partition | Pays twice if the certificate arrives in those two batches. `ClaimExtensionTest` fails with it |
| Partition 0 keeps every unpaid claim | Its memory would grow for ever, at a cheater's choice |
| The spend's partition delays the extension | It needs a queue, and another bond can pay during the delay |
| Partition 0 keeps an ended claim for two batches, and otherwise uses the sender's amount | Chosen |

Claims of earlier batches keep their operators. They have no record of who was liable, so a repeated certificate could not be told from a new one.

**Tests.** `ClaimExtensionTest` compares the bonds with a model for each delay from 0 to 7 batches. The checker replays extensions, and the simulation's rule `LIABLE_BONDS` requires them.
Random scenarios have at most 2k-n colluders, with which a claim has only one set of equivocators, so `RuleMutationTest` runs the rule with more.
