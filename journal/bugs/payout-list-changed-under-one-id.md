# `sendAll` with a changed list paid a recipient twice

**Found by.** An independent tester (a model).

**How it showed.** A list that had gained a first element paid its last recipient again.

**Cause.** Each payout was keyed by its index, and nothing described the list.

**Fix.** The history log stores a digest of the list before any payout is signed. A list without a digest, as from 0.3.0, is compared with its signed payouts first; an element
that was appended to such a list cannot be told from one that was never reached. `send`, `sendAll` and `fund` now share one namespace of IDs, as in TypeScript.

**Cost.** One more commit for each list, and a second record format in the history log.

**Tests.** `WalletRetryTest`.
