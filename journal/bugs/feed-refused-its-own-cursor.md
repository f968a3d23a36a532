# The event feed refused its own cursor

**Found by** an independent tester (a model). While ledger time was behind the clock, as after an outage, a page with `from` set to the present returned a `next_cursor` that the feed and webhooks then refused for good.

**Cause.** A cursor over two batches ahead of the ledger counted as invented, but `from` can select any batch.

**Fix.** The start of any batch is a valid position. A position inside a future batch is still refused.

**Test.** `EventFeedTest`.
