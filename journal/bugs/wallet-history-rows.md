# Wallet histories lacked or invented rows

**Found by.** An independent tester (a model).

**How it showed.** TypeScript omitted the refund of any but the newest 64 spends, and after a crash listed returned coins as a received transfer. Java omitted the account part of a sweep.

**Cause.** TypeScript kept spends for a day only, and stored nothing before it moved returns. Java recorded no account transfer.

**Fix.** TypeScript keeps the spend of each listed payment, and looks all of them up after money has arrived. It stores the ID of a return's lock first. Java records the transfer.

Version 0.3.0 also kept the refund of a reversed tap as completed, and the lookups skip failed payments. `open` now marks that row as failed.

**Cost.** About 150 bytes for each listed payment, and one call for each 64 of them after a return. Payments that 0.3.0 had already pruned get no later refund row.

**Tests.** `wallet-history.test.ts`, `WalletRespendTest.sweepFindsACreditInTransit`. `WalletHistoryTest` and the TypeScript SDK's `cluster.ts` compare a seeded mix with the ledger.
