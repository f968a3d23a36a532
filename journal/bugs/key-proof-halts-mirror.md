# A key proof could halt a ledger mirror

**Found by** a model that read the access guard. It was not run against real processes.

**Cause.** For a relay method with a key proof, the guard looked the key up in the ledger's state. A mirror, and a primary in its replay, have none, and the lookup threw. Any key could send such a proof.

**Fix.** Without a state the guard decides as on a node of another role. It also admits a private query whose audience needs no state, which a watchtower's query to a mirror requires.

**Test.** `AccessGuardTest.nodeWithoutStateDecidesOnlyWhatNeedsNone`.
