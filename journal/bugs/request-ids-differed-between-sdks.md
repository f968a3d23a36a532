# A wallet that was restored in the other SDK paid a request ID again

**Found by** a review of the documented limits (a model).

**Cause.** Java hashed the key's seed with the request ID, and TypeScript hashed a signature. Also, each process read the key's fundings only once, so a second open copy funded an ID again at any later time.

**Fix.** Each SDK keeps its derivation, and also looks for the other's nonce among the key's transfers and fundings. Before a new transfer it asks the ledger whether that nonce is registered, and if so competes for it.
Payout lists exist only in Java. Each `fund` with an ID reads the fundings since its last read.

**Tried and undone.** Java first took TypeScript's derivation, which a browser's key can compute too. A second tester showed two new double payments: a Java copy of 0.5.0 paid every ID again without any fault, and a transfer
that was pending at the upgrade was paid beside an upgraded copy's. Both are likelier than a wallet with copies in both SDKs.

**Rejected.** Registering a second, unsigned spend under the other nonce. The other copy would report the request as failed although it was paid, and the ledger would store every transfer twice.

**Second fix: the ledger decides.** The lookups left three races: copies in different SDKs that both signed before either had registered, a browser that cannot compute Java's nonce, and two fundings that both read before either arrived.
Every signer can compute TypeScript's nonce, so that is the request's *shared ID*, from rules version 6:

- Java stores it with a pending transfer, and registers the spend under both IDs in one operation. The first spend is then found under either. TypeScript's registration is unchanged, so its release 0.5.0 is covered too.
- A funding is wrapped with the shared ID when it is submitted. The ledger runs the inner operation under its own ID, so its locks, batch entries and stored form are unchanged, and older copies still find it.

Rejected: letting the nonce alone decide a funding, which would refuse other programs' fundings; and registering a funding before it is submitted, which blocks the ID if that copy is lost in between.

**What remains.** Both need rules version 6. A transfer that Java 0.5.0 has signed has no shared ID, and no wallet of 0.5.0 wraps a funding. A browser that comes second to a Java funding locks nothing, but cannot name that lock.

**Cost.** One more ledger query for each new `send`, concurrent with its other reads, and one for each `fund` with an ID. Java signs a few more hashes for each call. The ledger stores a Java transfer twice, and one more record for a funding with an ID. A process asks for the rules version until it is 6. Taps are unaffected.

**Tests.** `RequestIdTest` and `wallet-request-ids.test.ts` repeat each operation that takes an ID from the same process, after a restart, after a restore and from an open copy. Both SDKs check `sdk/request-nonces.json`.
`RegisteredTransferTest` and `FundingRequestTest` compare the ledger with a model through restarts.
