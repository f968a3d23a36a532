# `send` without a request ID paid twice or dropped a transfer

**Found by.** An independent tester (a model).

**How it showed.** In Java, a repetition paid again after an interrupt, beside a concurrent equal call, or with a slow clock, and an intended second transfer returned the first.
In TypeScript every repetition paid.

**Cause.** Java guessed from the recipient, amount and age whether a call was a repetition. Nothing in the call tells the two apart.

**Fix.** `send` requires an ID, and the guess is deleted. Transfers that an earlier release left pending are open spends, and complete as before.

**Cost.** Callers must pass an ID.

**Tests.** `WalletRetryTest`, `wallet-retry.test.ts`, `stored-data.test.ts`.
