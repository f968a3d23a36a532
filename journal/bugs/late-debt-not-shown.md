# A wallet did not show a late reversal's debt

**Found by** a model that compared the manual with the promises.

**Symptom.** A reversal arrived after its window, when the merchant had withdrawn. The shopper's `owed` stayed 0.

**Cause.** A wallet summed the debts of the payments that it still tracked, which end a few batches after settlement.

**Fix.** Each partition sums its debts by owner, and each refresh asks all of them with `get_owed_amount`. The sum is derived from the stored debts, so it covers earlier ones and restored wallets.

**Cost.** One query for each partition and refresh. A silent partition delays a refresh by 1 s, and one that fails or runs an earlier release is left out.

**Inherent.** The debt itself stays. The ledger cannot tell a terminal that is offline from one that has nothing to reverse, so funding every late reversal would reserve every payment for ever.

**Tests.** `WalletDelayedReturnTest`, `wallet-recovery.test.ts`.
