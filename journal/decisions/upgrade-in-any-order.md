# Upgrading a gateway before the ledger

## Problem

A gateway of 0.5.0 stores no reversal, because the [ledger lists voided spends](returns-through-any-gateway.md). Beside a ledger of 0.4.0 it answered every reversal with `unavailable`. Once all gateways were
upgraded, no failed tap's money returned until the ledger was too. `RollingUpgradeTest` had been changed to upgrade the roles in order, although earlier releases promised any order.

## Options

| Option | Result |
|---|---|
| The gateway is not ready until the ledger is upgraded | Enforces the order: an upgrade that waits for readiness stops at the first gateway. Not built |
| Keep the second outbox until then | Keeps the deleted mechanism for one release. Not built |
| Void the spend with the old operation, and answer at once | A weaker answer: after a crash, nobody returns the coins. Not built |
| **Void it with the old operation, and answer once the coins are back** | Chosen |

The terminal's log is then the queue, which `voided` ends only when there is nothing left to do. A gateway already answers that way when the ledger's list is full. The rules version switches it, and no failed call does.
The stand-in for a peer of 0.4.0 and the import of an old outbox use the same path, so they need no case of their own.

**Cost.** Until the ledger is upgraded, a reversal's answer waits for its round of votes, and terminals hold their failed taps through an outage of the guarantors. A spend whose coins another spend holds counts as finished; the
reversal of that spend, or the wallet, releases them. The code serves only a ledger of 0.4.0, and goes with the next release.

**Tests.** `ReversalBeforeLedgerUpgradeTest` fails in three of four cases without the change. `RollingUpgradeTest` shuffles all nodes again.
