# An unfrozen wallet paid from a recalled lock

**Found by.** An independent tester (a model).

**How it showed.** An owner was frozen and unfrozen while the gateways were down. Its wallet showed the money as spendable and paid an offline gate. The recall then released the coins, and the tap was lost. Both SDKs.

**Cause.** A lock stays recalled after an unfreeze, but wallets derived that from the owner's current state.

**Fix.** Each refresh reads the owner's [range of recalled heights](../decisions/lock-restrictions.md), and the wallet stores it. Such a lock counts as pending, and is used for no tap, transfer, sweep or merge.
The wallet creates no lock until the range's last batch is sealed. A flag in the lock's status was rejected: that encoding is released, and a wallet also gets locks through proofs alone.

**A second case,** from another tester (a model): only partition 0 knows an order until its batch ends, and wallets asked the partition of their account. A refresh now also makes one short attempt at partition 0, beside its query for debts.
The wallet merges the answers with its stored range, which ends only at its expiry, so a later refresh without partition 0 does not lift it. A wallet that cannot reach partition 0 in that batch is in the state of one that has not refreshed.
Delaying the unfreeze until the freeze's batch has ended was rejected: the wallet would pay the same gate meanwhile. Requiring partition 0 would stop every refresh in its outage.

**Cost.** One more query in each refresh, and two for an account outside partition 0. The Java checkpoint has version 8, and the TypeScript store a new table. The fault remains for wallets of 0.5.0, and for an unfreeze before rules version 6.

**Tests.** `WalletRestrictionTest`, `wallet-restriction.test.ts`, `wallet-outages.test.ts`.
