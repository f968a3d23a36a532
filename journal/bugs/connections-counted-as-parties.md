# A party got a share for each of its connections

**Found by** a model that listed every queue with a share for each connection, after a tester (a model) had named the ledger's queries and lock lookups.

**How it showed.** In the simulator, 300 anonymous connections filled a guarantor's queue, which then refused a gateway's payment, and 1,024 connections of one party preceded a gateway's query. It was not shown on real processes.

**Cause.** These queues gave each connection a turn. An operator may open 1,024, and anonymous callers 16,384.

**Fix.**

| Queue | Now |
|---|---|
| A guarantor's validation of payments | Gateways have their own. All other callers share a second one, with one worker |
| The ledger's queries and signed answers | Organizations take turns (`CallerQueue`), and all anonymous callers count as one |
| The ledger's rate of lock lookups | An operator keeps its equal share after others have used up the rate |

**Rejected.** One validation queue with turns by organization: a gateway's payments would still share a signature batch, and the workers, with invalid ones.

**Cost.** A receiver without a gateway's certificate has one worker of a guarantor instead of four. The lock lookups can reach twice their rate.

**Not covered.** The ledger's long polls, its backlog of submissions that come from no gateway, and its evidence feed still have no share for each organization.

**Tests.** `VotingTest`, `QuerySchedulerTest`.
