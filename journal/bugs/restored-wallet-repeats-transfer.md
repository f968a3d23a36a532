# A restored wallet paid a request ID again

**Found by.** A review (by a model) of the manual, which stated it as a limit.

**How it showed.** After a restore from the key, a `send` or `sendAll` that the lost device had completed paid a second time.

**Cause.** Only the lost store held the IDs. The ledger could not list a key's transfers, and TypeScript gave them random payment IDs.

**Fix.** Both SDKs derive a transfer's payment ID from the key and the request ID. The payment index also lists transfers by sender, for `read_transfers`. A store that was created
for an existing key copies that list before its first transfer.

The first version still paid twice if the transfer was certified and not on the ledger yet. The guarantors' offsets cover every certified spend, so the wallet now signs no new transfer until the ledger has
consumed every coin below them that it did not sign itself, and it has then read the list once more. The call has overdue coins released, and fails with `UNAVAILABLE` after 15 s.
A transfer that too few guarantors hold to raise an offset looks like one that was never sent. Only the lost device would submit it again.

The last payout of a list has a request key of its own, which shows where the list ends. A restored wallet pays no further payout of a list that the lost device began, and reports each as refused: on the ledger,
an interrupted list looks like one whose rest was refused and then paid under new IDs.

| Rejected | Reason |
|---|---|
| A lookup for each `send` | A restored wallet could never send during a ledger outage |
| Reading only if the first refresh finds a lock | It misses a key that has sent all its money |
| Waiting only if the unsettled coins cover the amount | An ID that is reused with a larger amount would pay |
| Returning the unsettled transfer | Guarantors keep only its ID |

`read_transfers` also lists taps, whose invoices the wallet then refuses, and transfers to the own key. An invoice whose tap the wallet has not read yet looks like an unpaid one, and `pay` must work offline, so that one is signed again.
A terminal takes one payment for each invoice, and gateways refuse a second spend of its payment ID.

A funding's nonce is derived from its request ID, and `read_fundings` lists the nonces. The wallet finds the terms of the lock by hashing candidates, because the ledger does not keep them by operation.

A tester (a model) found that the Java history, which holds 200,000 entries, evicted the newest transfers if their partition was read before one with many old ones. Pages are now applied in the order of their batches.

**Cost.** Two new methods, and one index entry for each payer and block, which makes about three for a tap instead of two. A restore reads all taps of its key. Such a wallet's first transfer needs the ledger and its index, and its first refresh waits up to 2 s for them.
Coins of the lost device that cannot be released, or a committee without a quorum, stop its transfers, at worst until the fallback time. `pay` and `sweep` still work.
A ledger of an earlier release lists nothing, so the wallet asks again; a tester (a model) found that the first version took that for an empty list. TypeScript signs once more for each transfer.
The same tester found that `wallet create` took its new key for an existing one, and so could not send while the archive was absent.

**Tests.** The `restoredWallet` tests of `WalletRetryTest`, `TransferPageMergerTest`, `wallet-retry.test.ts`.
