# Wrong answers of wallets

An independent tester (a model) found these on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without gateways, `redeem` failed with `insufficient_funds`, or blocked its amount again after each release delay | The wallet voids its overdue withdrawal, whose coins then counted neither as funds nor as arriving | They count as funds. A call whose withdrawal has failed signs no more, and ends with `UNAVAILABLE` | `WalletRedemptionTest`, `wallet-redemption.test.ts` |
| TypeScript's `sweep` reported less than it had sent | It summed history entries, which the read of a restored key's payments evicts | It keeps its spends, and asks the ledger for them | `wallet-sweep.test.ts` |
| A reversed hold stayed `open` in TypeScript's history | A failed entry is not looked up again, and `open` was the default | A failed hold is `canceled`, with its whole amount returned | `wallet-sweep.test.ts` |
| With short-lived locks, a wallet refused a consent directly after the synchronization that the error advises | It renewed a lock only in the last quarter of its life | It stores the longest consent that it had to refuse, and renews that much earlier | `WalletConsentTest`, `wallet-consent.test.ts` |

Renewing for the configured longest consent, 24 hours by default, was rejected: on a network with short-lived locks, wallets that never pay offline would renew three times as often. So the first such consent is still refused.
