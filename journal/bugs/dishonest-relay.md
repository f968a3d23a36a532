# A dishonest relay kept accepted payments from the ledger

**Found by** independent testers (models), with gateways that had no route to the ledger. In both cases six accepted taps were never paid, although six honest operators could have relayed them.

1. One operator passed each bundle to the other partition. Its `wrong_partition` had a valid signature, so the relay was kept, the gateway did not count as stalled, and it searched no further.
2. One operator listed 1,000 addresses that passed the probe and answered no bundle. By changing their number, it also reset the search's one cursor.

**Cause.** A receipt names the submitted bytes, but neither the partition, the method nor the time. And the search counted addresses, which an operator chooses, and stopped at the first relay.

**Fix.**

- A relayed receipt counts only if each decision is one that only the certificate's own partition gives, for good. That also covers the endorsement of a claim, whose `wrong_partition` cost the claim its priority.
- `RelayRotation` gives each operator and each node of the network directory a turn and a cursor of its own. The search for revoked voting keys had the same fault, and uses it too.
- The search continues while the gateway is cut off. A relay's failures and open calls move it behind the others, so neither a silent nor a slow one holds the backlog.

Signing the partition's index was rejected. It changes a released format, and a relay could still replay the right partition's `unknown_committee`. The probe stays unbound: it only suggests a relay, and a dishonest one can pass it honestly.

## The other relayed answers

| Answer | Result |
|---|---|
| An error that a gateway relays to a browser | **Was unsigned.** An invented `not_found` denied a lock, a registered transfer or a redemption. Nodes now sign each error that is not retryable, and the SDK takes an unsigned one as `unavailable` |
| `unknown_method` on that path | **Was taken for a ledger of 0.4.0,** which lifted a restriction and the limit on locks. That fallback is removed |
| A response on that path | Signed with the call, its nonce and the partition |
| Revoked voting keys, endorsed announcements | Signed. They only grow, so a replay adds nothing, and no relayed list counts as current |
| Certificates, lock proofs, reversal proofs, statements, evidence | Signed for their spend or lock, and true for ever |
| The bound on ledger time | Taken only from the ledger and the acquirer's own gateways |

The Java SDK and guarantors call the ledger directly.

**Cost.** A gateway that is cut off sends up to 64 probes a second for each partition, to the sources that have no relay. A certificate that the ledger refuses for another reason than a reclaimed lock stays in the outbox until
the direct route returns. A browser wallet of this release needs an upgraded ledger. An error's signature is a prefix of its message, so no encoding changed.

**Tests.** `CutOffGatewayTest`, `RevokedKeyTest.addressesOfOneOperatorDoNotHideARevocation`, and the SDK's `https-transport.test.ts` and `wallet-restriction.test.ts`.
