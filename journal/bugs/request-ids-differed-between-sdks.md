# A wallet that was restored in the other SDK paid a request ID again

**Found by** a review of the documented limits (a model).

**Cause.** Java hashed the key's seed with the request ID, and TypeScript hashed a signature. Also, each process read the key's fundings only once, so a second open copy funded an ID again at any later time.

**Fix.** Each SDK keeps its derivation, and also looks for the other's nonce among the key's transfers and fundings. Before a new transfer it asks the ledger whether that nonce is registered, and if so competes for it.
Payout lists exist only in Java. Each `fund` with an ID reads the fundings since its last read.

**Tried and undone.** Java first took TypeScript's derivation, which a browser's key can compute too. A second tester showed two new double payments: a Java copy of 0.5.0 paid every ID again without any fault, and a transfer
that was pending at the upgrade was paid beside an upgraded copy's. Both are likelier than a wallet with copies in both SDKs.

**Rejected.** Registering a second, unsigned spend under the other nonce. The other copy would report the request as failed although it was paid, and the ledger would store every transfer twice.

**What remains.**

- Copies in different SDKs each pay an ID if the second signs before the first is registered, or while the ledger does not answer it. Nothing repeats that lookup. A registration that names both nonces would close this, with a new ledger operation.
- Without the seed, Java's nonce cannot be computed. So a browser does not find the Java SDK's IDs. The same registration would close this too.
- Two fundings of one ID both apply if neither is on the ledger when the other copy reads. Their terms differ, and a rule that the nonce alone decides would refuse other programs' fundings.

**Cost.** One more ledger query for each new `send`, concurrent with its other reads, and one for each `fund` with an ID. Java signs a few more hashes for each call.

**Tests.** `RequestIdTest` and `wallet-request-ids.test.ts` repeat each operation that takes an ID from the same process, after a restart, after a restore and from an open copy. Both SDKs check `sdk/request-nonces.json`.
