# A wallet asked the same two dead gateways for a release

**Found by** an independent tester (a model).

**How it showed.** With one gateway down in each of two groups, 13 of 40 Java wallets did not get the coins of an abandoned tap back, although both groups took payments.

**Cause.** Each round asked the two best gateways, and only payments told the router about failures. TypeScript remembered failures, but stayed among its three nearest gateways.

**Fix.** Both SDKs remember the gateways that failed, and go through all others before they ask one again. A Java round asks three, so that one `wallet sync` covers a group.

**Cost.** While no gateway can release, a round takes up to 18 s instead of 12 s.

**Tests.** `WalletRecoveryTest.releasesCoinsThroughTheOnlyGatewayThatAnswers`, `gateway-router.test.ts`.
