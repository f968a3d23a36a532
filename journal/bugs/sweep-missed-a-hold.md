# A sweep reported that nothing was left while a hold was open

**Found by** an independent tester (a model). The hold's rest later returned to the lost key.

| Trigger | Cause | Fix |
|---|---|---|
| A restored key with 15,000 payments, on a slow link | The sweep counted the holds that a refresh had read within 2 s | Both SDKs read the key's payments to the end first. If that fails, a sweep with no other remaining funds fails with `UNAVAILABLE` |
| A hold that a Java wallet of release 0.4.0 had paid | That release stored it as a completed purchase | The sweep scans the history for every completed spend whose payment ID names a hold, and asks the ledger |

**Rejected.** Finding the old records at each opening, which would decode up to 200,000 spends for every command.

**Cost.** A sweep needs the ledger's payment index, and reads the wallet's history log once for each round.

**Tests.** `WalletHoldTest`, `HistoryLogTest` and `wallet-sweep.test.ts`.
