# A restored wallet signed a paid invoice again

**Found by** a review of the documented limits (a model).

**Cause.** A refresh waits only 2 s for the key's payments, and `pay` did not wait at all, because paying must work offline. But a restore needs the ledger anyway, to find the locks.

**Fix.** A wallet that is created with an existing key stores the read position 0. While that lasts, `pay` first completes the read, or fails with `UNAVAILABLE`. The mark survives a restart.

**Rejected.** Waiting also for coins that the lost device has signed and that are not settled. A consent keeps them for a day, and the gateways refuse a second spend of a recent payment ID anyway.
The same barrier for each opening: nothing shows that a directory is an older copy, so no wallet could pay offline after a restart.

**Cost.** A restored wallet cannot pay while the ledger's payment index is down, until it has read it once.

**Tests.** `WalletInvoiceTest` and `wallet-request-ids.test.ts`.
