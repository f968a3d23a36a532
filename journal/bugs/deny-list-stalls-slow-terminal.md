# A long deny list left a gate on a slow link without a policy

**Found by** an independent tester (a model).

**How it showed.** With 1,100 entries and 128 kbit/s, gates of both SDKs downloaded without pause and deferred nothing.

**Cause.** A page had 39 kB, and the call's timeout is 1.5 s. Each timeout also changed the gateway, which started at the first entry.

**Fix.** The binary protocol's pages have 128 entries, about 5 kB, which also serves terminals of 0.5.0. Terminals keep a cursor for each gateway.

**Rejected.** A page size that the terminal chooses, which needs a new method.

**Cost.** The longest list takes 128 round trips instead of 16. A link below about 32 kbit/s still times out.

**Test.** `DeferredCollectionTest`.
