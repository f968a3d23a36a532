# The event feed refused its own cursor

**Found by** an independent tester (a model). While ledger time was behind the clock, as after an outage, a page with `from` set to the present returned a `next_cursor` that the feed and webhooks then refused for good.

**Cause.** A cursor over two batches ahead of the ledger counted as invented, but `from` can select any batch.

**Fix.** A cursor may also be as far ahead as the gateway's clock. One from a `from` in the future still needs that parameter until its time.

**What failed.** The first fix accepted the start of any batch. A second tester showed that most real cursors have that form, so a cursor of an older network silently skipped events.

**Test.** `EventFeedTest`.
