# Locks beyond a wallet's first 4,096 got no signed proof

**Found by.** A review (by a model) of `watch_funds`.

**How it showed.** A TypeScript wallet with that many live locks could pay from a new transfer only after its confirmation.

**Cause.** The query names at most 4,096 known locks, so the ledger filled each answer with locks that the wallet had already.

**Fix.** At that limit the wallet asks `prove_locks` for the listed locks that lack a signed proof, as Java always does. Every poll is then answered at once, so the watcher
pauses between them. A cursor in the query would have needed a new method.

**Cost.** Such a wallet polls every 250 ms (Java: 1 s) until it has merged its locks.

**Test.** `wallet-lifecycle.test.ts`.
