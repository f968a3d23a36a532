# Wallets changed request IDs when they stored them

**Found by.** An independent tester (a model).

**How it showed.** An ID that ended in half an emoji paid again after a restart, and two such IDs shared one transfer.

**Cause.** UTF-8 encoders replace an unpaired surrogate.

**Fix.** Such an ID is refused. So is a new ID with invisible characters or a space at either end, which a copy from a page adds; a stored one is still recognized. An ID that
0.3.0 stored with `?` (Java) or U+FFFD (Node.js) for a surrogate is recognized too: refusing it at first made a pending transfer look unsent. A new ID with that
character gets another key prefix, so that no surrogate matches it.

The first rule still allowed variation selectors such as U+FE0F, and joiners inside an ID, so a tester (a model) had two IDs that look alike both pay. Wallets and the HTTP API
now refuse every default-ignorable code point. That includes many emoji sequences, and words that need a joiner. Any kind of space stays valid between words.

**Cost.** Some IDs that worked are refused.

**Tests.** `WalletRetryTest.requestIdKeepsItsIdentityOrIsRefused`, `RequestTableTest`, `wallet-retry.test.ts`, `stored-data.test.ts`.
