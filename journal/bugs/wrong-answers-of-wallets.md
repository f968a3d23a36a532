# Wrong answers of wallets

An independent tester (a model) found these on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without gateways, `redeem` failed with `insufficient_funds`, or blocked its amount again after each release delay | The wallet voids its overdue withdrawal, whose coins then counted neither as funds nor as arriving | They count as funds. A call whose withdrawal has failed signs no more, and ends with `UNAVAILABLE` | `WalletRedemptionTest`, `wallet-redemption.test.ts` |
| TypeScript's `sweep` reported less than it had sent | It summed history entries, which the read of a restored key's payments evicts | It keeps its spends, and asks the ledger for them | `wallet-sweep.test.ts` |
| A reversed hold stayed `open` in TypeScript's history | A failed entry is not looked up again, and `open` was the default | A failed hold is `canceled`, with its whole amount returned | `wallet-sweep.test.ts` |
