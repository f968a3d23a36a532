# Wallets acted on a stale time or registry

**Found by.** An independent tester (a model).

**How it showed.** Without the ledger, Java sent into a retired committee and took a lock's lifetime from a wrong wall clock, and TypeScript could not send. Wallets signed with expired
locks, and released a tap in progress when ledger time had outrun their estimate.

**Cause.** The registry and the newest ledger time were not stored, and an estimate was never corrected upward.

**Fix.** Both SDKs store the registry, and use no wall clock for a lock's terms. `send` and `wallet pay` refresh if a lock seems to have expired, and Java stores the time that shows it.
A spend of the running process is overdue by monotonic time alone, and a refresh moves recent signing times by the error of the estimate.

**Cost.** A lock that is sent without the ledger lives from the last stored ledger time, so it is renewed earlier. A Java wallet has one more file.

**Tests.** `WalletClockTest`, `WalletCommitteeTest.remembersARetirementWhenItRestartsWithoutTheLedger`, `WalletLifeCycleTest`, `WalletExpiryTest`, `wallet-clock.test.ts`, `wallet-lifecycle.test.ts`.
