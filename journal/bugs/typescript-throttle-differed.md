# The TypeScript terminal stayed in an overload after it had ended

**Found by** a model that compared the two SDKs.

**Cause.** The Java throttle leaves its overload state when a gateway advises all taps. The TypeScript one kept it for up to 4 s, and postponed its hedges meanwhile. It also renewed the advice at its first gateway, which a slow one could answer for ever.

**Fix.** It now follows the Java rules, including the times of renewals. With batches below 30 s, its interval between requests for reversals remains shorter.

**Cost.** None.

**Test.** `tap-throttle.test.ts`.
