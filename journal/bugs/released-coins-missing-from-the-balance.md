# Released coins were in no amount of the TypeScript balance

An independent tester (a model) saw the sum of a wallet's amounts drop for up to a batch after a failed tap.

- The wallet took a release's batch from the reading before it. It now reads the account again afterwards. A release does not name its batch, so if one has ended meanwhile, the
  account's growth decides. Another credit of at least that amount in the same moment can still hide the coins for one batch.
- The return balance was read before the locks. As in Java, the reading is now repeated if that balance has changed.

Each costs one more call, and only after coins have left a lock. `wallet-release-balance.test.ts` shows both.
