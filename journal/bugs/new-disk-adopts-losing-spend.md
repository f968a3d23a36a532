# A new disk gave a payment ID to the losing spend

**Found by** an independent tester (a model). Spend B stayed pending at one gateway, and the other two accepted A. One of those lost its disk, copied
from B's gateway and restarted. B was then accepted too, and A refused.

| Cause | Fix |
|---|---|
| Recovery took copied entries for the gateway's own, which the second peer's copy cannot contest | They are not its own while the disk is marked as new |
| The loser kept its assignment until someone retried, so one lost disk left no majority | A gateway adopts a value that a majority has streamed to it |

If the disk is lost before the loser has heard its peers, retries of both spends can stay `pending`.

**Cost.** One more table lookup for each streamed ID.

**Test.** `PaymentIdRecoveryTest.emptyDiskThatRestartsDuringItsCopyAdoptsNoLosingSpend`.
