# Timeouts did not shrink the window of submissions

**Found by** a reading of the code (a model). After timeouts, the first receipt let a gateway send 256 small bundles at once to a ledger that had just been too slow.

**Cause.** Only `overloaded` shrank the window, and only a reduced window merges bundles.

**Fix.** A timeout shrinks it too.

**Cost.** After a timeout the window grows by one call for each round trip.

**Test.** `LedgerReceiptTest.backlogDrainsInFewCallsAfterTimeouts`.
