# Payment IDs during the upgrade from 0.4.0

## Problem

Homes start only when every gateway is upgraded. In the first design each group decided alone until then, and the comparison between
groups was gone. A second spend at another group was then always charged, which a healthy network of 0.4.0 prevents.

## Options

| Option | Result |
|---|---|
| Document it, and ask for a short upgrade | A weaker answer for as long as the upgrade takes |
| Keep the comparison of 0.4.0 until the switch | Keeps its double charge after a pause, and its code |
| Make group 0 the only home until the switch | Gateways of 0.4.0 in the other groups would not ask it |
| An upgraded gateway needs the decision of every group | Chosen |

A gateway of 0.4.0 assigns at a majority of its own group, and an upgraded one at a majority of every group. So two spends meet whenever one of them
passes an upgraded gateway. A group without an upgraded member is asked with the replication call of 0.4.0 and an empty record. There the
caller counts the answers, which is as strong as 0.4.0 itself: a disk that is replaced between two answers can break it. The guide forbids that during an upgrade.

One case remained: the first spend is from before the upgrade, its group is upgraded, and the second spend reaches a gateway of 0.4.0. That gateway
takes `UNKNOWN_METHOD` from the comparison as no objection. So upgraded gateways still answer that call from their tables.

The costs last only until the switch. A decision takes two rounds instead of one, a group without a majority stops the whole acquirer's upgraded gateways, and every
table holds the IDs of all groups, as it does after the switch anyway.

The groups are asked after the own one, not with it. Otherwise a second spend that the own group knows of would take the ID in the others, and the merge would make it contested.

`MidUpgradeDifferentialTest` upgrades two groups of scripted 0.4.0 gateways in random orders. Its mutants ask only the own group, and take one old member's answer for a majority.
