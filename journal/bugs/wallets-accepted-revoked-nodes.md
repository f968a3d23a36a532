# Wallets accepted a revoked node's certificate

**Found by.** An independent tester (a model).

**How it showed.** A server with a revoked guarantor's certificate got requests from the TypeScript wallet always, and from the Java wallet when the ledger was slow at its start.

**Cause.** TypeScript discarded an announcement's revoked names. Java kept announcements only in memory.

**Fix.** Both wallets store them. TypeScript checks the name in the handshake, and reconnects when an operator's CA or revocations change.

**Cost.** A few more stored bytes.

**Tests.** `WalletCommitteeTest.remembersAnAnnouncementWhenItRestartsWithoutTheLedger` and `wallet-lifecycle.test.ts` show that the revocations reach the transport. TypeScript's
handshake check was run against real processes only.
