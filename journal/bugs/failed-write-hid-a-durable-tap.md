# A tap was charged although `submit` or `defer` threw

**Found by** an independent tester (a model), on a full disk in Java and at the descriptor limit in TypeScript. It is [the same kind](charged-without-acceptance.md) as an earlier bug.

**Cause in Java.** The earlier fix wrote one intent record at a time. Deferred taps then added a second log. A failed write of one log halted the event loop while the other's record was in its fsync, so
that record took effect and its caller got an exception. A failed seal or a failed deletion of a segment could do the same.

**Cause in TypeScript.** After LevelDB's batch, a commit listed the directory and opened it for an fsync. Both need a descriptor. In a browser, an error of `localStorage` could follow the commit too.

**Fix.**

- A terminal's storage defers its halt until every operation in flight has run its callback, and starts none after the failure. That covers any number of logs.
- The TypeScript store keeps its directory open, and syncs it whenever the listing fails. The backup in `localStorage` never throws.
- Some failures leave the outcome open: Java's removal of a failed commit can fail too, and LevelDB removes none. Those calls now throw `UnknownOutcomeException` or `UnknownOutcomeError`.
  So do a wallet's calls that move money, which may have stored or sent a spend before any later write fails.

**Rejected.** One queue for both logs: a failure on the disk thread would still overtake the previous write's callback on the event loop. Deferred halts for servers: one hanging write would keep a failed node running.

**Cost.** One more descriptor for each store in Node.js. No format changes.

**Tests.** `TerminalDiskFailureTest` fails each disk operation of a gate, once and for good. `deferred-terminal.test.ts` and `wallet-io-failure.test.ts` fail each I/O call before and after its effect.
