# Claims had the wrong rank

**Found by** a model that compared the manual with the promises. An independent tester (a model) showed the relayed case.

**Symptom.** A victim's claim ranked second, with the cheater's own, if its acquirer had joined since the ledger's last restart, or if a relay had submitted it.

**Cause.** The ledger knew a gateway only by the TLS certificate of the connection.

**Fix.** When a receipt shows a claim, the gateway submits the bundle again with a signature of its reversal key, and keeps it until that has a receipt too. The ledger promotes the claims if the key is the current one of
an acquirer that the issuer has registered. The second receipt covers the signature, so a relay cannot strip it. The log holds the same command as for a known gateway.

**Rejected.** Signing every bundle costs a second hash of all traffic for a case that needs 2k-n colluders. The acquirer's CA on the ledger would not cover relays.

**Cost.** Methods 304 and 602, and a second submission of each bundle with a claim. A relayed claim needs a ledger of 0.4.0 to leave the outbox. Until then each attempt costs its relay until the next probe, and the bundle moves behind the others, which still settle.

**Tests.** `ClaimTest`, `CutOffGatewayTest.relayedClaimRanksFirst`.

## A cheater with a merchant's API key

It shares the first rank, and no rule can prevent that. Let an owner and 2k-n operators certify the same spent coins for merchants A and B, each of which submits its payment with its own API key.
In one execution A hands over goods and B is the owner's accomplice; in the other the roles are swapped. Every message and every stored byte is the same in both, because only the goods differ.
A rule that pays A first in the one therefore pays the accomplice first in the other. Equal shares for each merchant instead of pro rata would only move the loss to large honest claims, and to a cheater's second merchant account.
The acquirer, which issued the key, knows who that merchant is.
