# A wallet that was restored in the other SDK paid a request ID again

**Found by** a review of the documented limits (a model).

**Cause.** Java hashed the key's seed with the request ID, and TypeScript hashed a signature. Also, each process read the key's fundings only once, so a second open copy funded an ID again at any later time.

**Fix.** Java uses TypeScript's derivation, because a browser's key and an external signer can only sign. Both SDKs also look for the seed's nonce among the key's transfers and fundings. Before a new transfer they
ask the ledger whether that nonce is registered, and if so compete for it. Payout lists exist only in Java and keep their nonces. Each `fund` with an ID reads the fundings since its last read.

**Rejected.** Registering a second, unsigned spend under the old nonce, to stop copies of release 0.5.0. Such a copy would report the request as failed although it was paid, and the ledger would store every transfer twice.

**What remains.**

- A Java copy of release 0.5.0 does not know the new nonce, so all copies of a wallet must be upgraded together.
- Without the seed, the old nonce cannot be computed. So a browser does not find the IDs of the Java SDK up to 0.5.0.
- Two fundings of one ID both apply if neither is on the ledger when the other copy reads. Their terms differ, and a rule that the nonce alone decides would refuse other programs' fundings.

**Cost.** One more ledger query for each new `send`, concurrent with its other reads, and one for each `fund` with an ID. Java signs a few more hashes for each call.

**Tests.** `RequestIdTest` and `wallet-request-ids.test.ts` repeat each operation that takes an ID from the same process, after a restart, after a restore and from an open copy. Both SDKs check `sdk/request-nonces.json`.
