# A recovery by code took a deferred tap's money, and had the shopper denied

**Found by** an independent tester (a model) in a browser. It was then shown on separate processes in both SDKs.

**How it showed.** A shopper paid an offline till, and recovered the wallet on another device before the collection. The till lost the tap, and `merchant double-spends` listed the shopper.

**Cause.** The restored wallet swept coins that the lost one had signed, which made a valid proof.

**Fix.** Wallets mark their sweeps, renewals and merges in the nonce, and a gateway builds no proof from such a spend. A cheater can use the mark too, but gains nothing over a release, which never left a proof.
The wallet page warns before the recovery.

**The loss has no fix.** Until the till is online, only it and the lost device know the tap. For the new device and every node, a wallet with that tap looks like a stolen one without it. The stolen one must be emptied at once,
and any unsigned coin may be the tap's. Keeping the coins for the longest consent would give them to the thief. The same holds for a freeze and for a recovery key.

**Rejected.** Releasing all coins at a restore. It would lose every uncollected tap, also those that survive today, and stop a second device.

**Still open.** A restored wallet that pays, sends or redeems those coins is still denied offline. A tap's ID comes from its terminal, and the coins of a lock are signed in order, so the wallet can neither mark the spend nor avoid the coins.

**Cost.** The mark shows the ledger's readers that a spend is a sweep or a renewal. It leaves 88 random bits.

**Tests.** `DeferredTapRecoveryTest`, `wallet-sweep.test.ts`.
