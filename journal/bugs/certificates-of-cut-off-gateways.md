# Accepted payments of gateways that are cut off from the ledger

**Found by** an independent tester (a model). Two of three gateways lost their route to the ledger for longer than the accept margin.
They kept accepting, the owner reclaimed the lock, and the merchant got 0 of 2,000. The same loss was known for a whole group. Another tester caused it by
cutting each gateway off from one partition: entries of that partition then filled the window in which a peer takes over.

**Cause.** Only the two holders of a certificate submitted it, and only directly.

**Fix.** Every node relays bundles and time queries for gateways. The ledger signs both answers, so the gateway keeps its entry until it has a
valid receipt, and a relay stores nothing and needs no trust. Guarantors get only their own committees' bundles.

| Other option | Why not |
|---|---|
| Copy stalled entries to the third gateway | Does nothing for a whole group |
| Stop accepting without the ledger | A gateway cannot tell a cut from an outage, and what it has accepted stays stuck |
| Hedge each slow bundle through a relay | Doubles the load of a slow ledger. When an outage ends the relay can win, and its claims have no priority |

So a gateway switches only if a direct probe fails that began after a relay's probe succeeded.

**Cost.** Methods 600 and 601. In a ledger outage, a gateway with a backlog sends up to 64 probes a second for each partition. A relayed claim
needs [an endorsement](claim-ranks.md) to rank first. A relay must run 0.4.0.

**Test.** `CutOffGatewayTest`.
