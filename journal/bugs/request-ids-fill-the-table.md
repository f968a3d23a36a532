# Request IDs fill the acquirer's table (open)

**Found by** a reviewer (a model), from the code. It was not run on separate processes.

**Cause.** Each request leaves an entry in a map that every gateway holds in memory. At 500,000 entries only revocations and deletions are taken.

No fix was built. These were considered:

| Option | Obstacle |
|---|---|
| Expire the IDs | The manual promises that a repetition has no effect however late it is, and a late `replace_key` invalidates a key in use |
| Move old IDs to ledger notes | Every new request would need the ledger, and a revocation must not |
| Keep them in an index on the gateway's disk | The likely fix. A gateway has no such index. A peer's restart makes each gateway compare all entries, on the event loop, and a pull is merged only as a whole, in memory. Both must change with it |

**Test.** `TableAccessTest`, as an expected failure.
