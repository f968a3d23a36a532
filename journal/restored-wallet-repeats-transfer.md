# A restored wallet paid a request ID again

**Found by.** A review (by a model) of the manual, which stated it as a limit.

**How it showed.** After a restore from the key, a `send` or `sendAll` that the lost device had completed paid a second time.

**Cause.** Only the lost store held the IDs. The ledger could not list a key's transfers, and TypeScript gave them random payment IDs.

**Fix.** Both SDKs derive a transfer's payment ID from the key and the request ID. The payment index also lists transfers by sender, for `read_transfers`. A store that was created
for an existing key copies that list before its first transfer, and reads on until no signed coin is unsettled.

| Rejected | Reason |
|---|---|
| A lookup for each `send` | A restored wallet could never send during a ledger outage |
| Reading only if the first refresh finds a lock | It misses a key that has sent all its money |
| Refusing transfers while earlier coins are unsettled | Coins that operators hold would stop them until the fallback time |

A transfer that is certified but not on the ledger when the call is repeated is therefore still paid twice; `WalletRetryTest` marks that case. Paid invoices stay unknown, because
a wallet pays offline. A terminal takes one payment for each invoice, and gateways refuse a second spend of its payment ID.

**Cost.** A new method, and one index entry for each sender and block. Such a wallet's first transfer needs the ledger and its index, and its first refresh waits up to 2 s for them.
A ledger of an earlier release lists nothing, so the wallet asks again; a tester (a model) found that the first version took that for an empty list. TypeScript signs once more for each transfer.
The same tester found that `wallet create` took its new key for an existing one, and so could not send while the archive was absent.

**Tests.** `WalletRetryTest.restoredWalletRecognizesARequestId`, `wallet-retry.test.ts`.
