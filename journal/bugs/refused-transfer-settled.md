# A wallet reported a transfer as refused, and it settled

**Found by.** An independent tester (a model).

**How it showed.** A relay forwarded the transfer and answered `conflict`.

**Cause.** Both SDKs took the refusal of a first attempt as final, although that gateway holds the signed spend. Without a relay they also took an acceptance unverified.

**Fix.** An acceptance needs a valid certificate or the ledger's decision. A refusal needs the ledger to show the coins consumed or the lock closed, and after that no decision for
the spend. Everything else is pending. A gateway's refusal only starts the release of the coins, which produces that proof.

**Cost.** The wallet verifies k signatures for each transfer; the effect on `sendAll` was not measured. A refused transfer is pending until its coins are released, and one from
an expired lock until that lock is reclaimed.

**Tests.** `WalletDishonestGatewayTest`, `wallet-retry.test.ts`.
