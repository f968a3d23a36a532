# A Java terminal halted in a network with several committees

**Found by** an independent tester (a model), before the release.

**How it showed.** With two genesis committees, about one in four idle periods after an accepted tap ended in an `ArrayIndexOutOfBoundsException`, and so did every later opening.

**Cause.** The note of an acceptance chose its gateway by a random nonce, which it passed as a partition key. Those are never negative. With one committee the remainder is always 0, and
the simulator's and the load generator's terminals send no notes.

**Fix.** The nonce is reduced to a valid key. The other callers pass a spend's key or 0. It costs nothing.

**Test.** `TerminalCopyTest.notesAcceptancesInANetworkWithSeveralCommittees`.
