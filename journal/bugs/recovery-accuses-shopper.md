# A recovery by code took a deferred tap's money, and had the shopper denied

**Found by** an independent tester (a model) in a browser. It was then shown on separate processes in both SDKs.

**How it showed.** A shopper paid an offline till, and recovered the wallet on another device before the collection. The till lost the tap, and `merchant double-spends` listed the shopper.

**Cause.** The restored wallet swept coins that the lost one had signed, which made a valid proof.

**Fix.** Wallets mark their sweeps, renewals and merges in the nonce, and a gateway builds no proof from such a spend. A cheater can use the mark too, but gains nothing over a release, which never left a proof.
The wallet page warns before the recovery.

**The loss has no fix.** Until the till is online, only it and the lost device know the tap. For the new device and every node, a wallet with that tap looks like a stolen one without it. The stolen one must be emptied at once,
and any unsigned coin may be the tap's. Keeping the coins for the longest consent would give them to the thief. The same holds for a freeze and for a recovery key.

**Rejected.** Releasing all coins at a restore. It would lose every uncollected tap, also those that survive today, and stop a second device.

**Still open.** A restored wallet that pays, sends or redeems those coins loses the tap, and its owner is denied offline. No wallet can avoid either and still pay after a restore:

1. Take two runs. In one, the lost device has signed nothing. In the other, it has paid its whole balance to an offline gate. Neither the gate nor the device has sent a message since, so the restored wallet and every node see the same in both.
2. The restored wallet must pay in the first run. So it signs the same spend in the second, where every coin is the tap's. One of the two payees is not paid, and the online one already holds a certificate.
3. A cheater who restores a second device on purpose sends exactly the messages of the second run. So a rule that spares the honest owner spares every double spend at an offline gate, and takes the proof from the merchant.

Each way out gives up a premise:

| Option | Why not |
|---|---|
| A restored wallet signs no inherited coin until the longest consent has ended | Every restore would block all money for 24 hours, or up to 7 days, since the lost device's limit is unknown |
| Offline taps use only a reserved part of the balance, which a restore blocks | It needs a new setting, refuses taps that work today, and does not cover wallets of 0.5.0 |
| A restored wallet signs each lock from its end | It saves the tap only while the payments leave its coins. Guarantors report one signed offset for a lock, so the next opening or any copy would release all coins below it, the tap's too |
| The wallet first renews its locks, or publishes its restore, so that no proof is built | The tap is still lost, and by step 3 the merchant has no evidence |

**Cost.** The mark shows the ledger's readers that a spend is a sweep or a renewal. It leaves 88 random bits.

**Tests.** `DeferredTapRecoveryTest`, `wallet-sweep.test.ts`.
