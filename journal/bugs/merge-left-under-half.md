# TypeScript merges left under half of the balance spendable

**Found by.** An independent tester (a model).

**How it showed.** A wallet with 100 locks could pay as little as 29% of its balance.

**Cause.** A merge that had settled, but whose lock had no proof yet, did not count as moving.

**Fix.** It does.

**Cost.** None.

**Tests.** `wallet-lifecycle.test.ts`.
