# A frozen or recovered key kept paying

**Found by.** Independent testers (models).

**How it showed.** Taps of the old key were accepted 20 to 150 s after the order's seal, against the promised 10 s.

**Cause.** Only the release of a coin stopped it from paying, and five things delayed releases:

| Trigger | Cause |
|---|---|
| 2,100 voted spends in a lock | A statement filled 32 entries, and a gateway followed 64 suffixes. Each attempt started again at the first coin |
| One operator down | Each suffix waited 3 s for it |
| 1,500 larger locks in a committee that is down | They kept their priority, and filled the gateway's 256 open locks |
| 20,000 equal locks | A gateway releases 640 a second |
| Eight invalid anonymous calls a second | They shared the only queue for statements, and each paused it for 128 ms. That stopped all other releases too |

**Fix.** Guarantors refuse the owner's new spends under a [restriction](../decisions/lock-restrictions.md), which also lists what was rejected. A recall passes voted spends in one step, continues with k operators, and has no limit that a lock can reach.
Committees take turns at the ledger and have their own queues at a gateway. Acquirers have their own queue for statements.

**Cost.** See the decision. It adds two ledger methods, a request tag at feature level 2, and a part of the ledger's snapshot under rules version 6.

**Tests.** `RecallBacklogTest`, `RestrictionDifferentialTest`, `StatementServiceTest.floodOfAnonymousConnectionsDelaysNoAcquirer`, `OwnerOrderTest`, `ActivationTest`, and the simulation's rule `RESTRICTED_VOTES` with its mutant.
