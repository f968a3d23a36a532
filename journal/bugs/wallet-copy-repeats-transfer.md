# An older copy of a wallet paid a request ID again

**Found by** an independent tester (a model), twice.

**How it showed.** A wallet's directory was put back from a backup, and `send` was repeated with its ID. After a refresh it paid again. Without one it reported the paid transfer as failed.
A wallet that was restored from its key also paid again, if the crashed wallet's request reached the gateways after the restore.

**Cause.** Only an empty store read its key's transfers, and only once. A failure was judged by the wallet's own spend, although the spend that took its coins had the same payment ID.

**Fix,** in both SDKs:

| Rule | What only this rule covers |
|---|---|
| Each new transfer first reads the key's transfers from a stored batch height, until they end or the ledger is silent for 2 s. Each process reads the fundings before its first `fund` with an ID | The original funded a lock and spent all of it, so the copy never sees that lock |
| Coins above the wallet's offset, on the ledger or at the guarantors, or a transfer's `conflict`, make it wait as a restored wallet does | The payment index is unavailable, or the original's transfer has not settled |
| A failure is reported only after a complete read, and a paid spend replaces a failed one of its request | The copy signed the same coins while it could not read |

A store of an earlier version starts at the batch of its last refresh. From the first batch, a full Java history would evict its newest entries for ones that it had already dropped.

Another tester (a model) broke the first version twice. Its 2 s covered the whole read, which a backlog of the wallet's own spends used up. And a refused transfer of the copy moved its offset past the original's coins unnoticed. Each read also wrote a checkpoint, 2.8 MiB with 20,000 tracked transfers; now only one that finds something, or takes several pages, does.

**Superseded.** The next paragraph was wrong: it preferred availability. See [the read after each opening](../decisions/wallet-reads-transfers-after-opening.md).

**What cannot hold.** A transfer must work while the ledger is down. A copy that cannot read the index looks like the only store of its key if the original has not signed its next coins, or if a failed tap has skipped them.

**Cost.** One ledger call for each partition before a new transfer, and up to 2 s while the index does not answer. The repetition of a failed transfer is pending while it does not.
A second device with the same key stops the wallet's transfers until its coins have settled, and a gateway that lies with `conflict` stops them during a ledger outage. The Java wallet log has version 6, and TypeScript stores one more record.

**Tests.** `WalletCopyTest`, and the older copies in `wallet-retry.test.ts`.
