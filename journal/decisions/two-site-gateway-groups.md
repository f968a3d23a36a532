# A gateway group in two sites

## Problem

With two sites, `cluster generate` places a group as east, west, east. An accepted certificate must be durable in two sites, so every
payment needed the one gateway in the west. Killing that process failed every tap until it returned.

## Options

| Option | Result |
|---|---|
| Refuse host lists with two sites | Networks that exist keep the fault, or stop at the upgrade. Not built |
| Put each group into one site | The loss of that site loses accepted payments, and stops the payment IDs whose home it is. Not built |
| Take the copy in the own site while the other site is silent | The east cannot tell a dead process from its own isolation. Cut off and then lost, it would lose accepted payments. Not built |
| Take the copy in the own site, and also wait for the ledger's receipt | Chosen |

A receipt is what lets an outbox forget a certificate, so it is at least as good as a copy in the other site. The entry goes to the ledger as
it always does, and the acceptance waits for its release. That adds no call. Groups with three sites never take this path.

The cost is the ledger's latency in each payment while the west's gateway is down, and that this gateway and a ledger partition must not be down together.

The test of a cut-off site had killed only the west's gateway, and so had pinned the fault. It now stops the ledger too, as an isolation does.

`TwoSiteDifferentialTest` compares a group under random faults with the list of its accepted payments. One mutant assumes the receipt and loses a payment, and the other never gets one and refuses.
