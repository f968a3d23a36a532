# One client's queries starved the others

**Found by** independent testers (models). 8,350 anonymous long polls failed 16 of a merchant's 20 status requests, and 300 did the same to the users of a wallet API.
One merchant's 500 lookups failed over half of another's refunds.

| Cause | Fix |
|---|---|
| A waiting poll held a slot for queries | Polls have their own limits. Beyond one, the poll that would wait longest fails |
| All callers shared 8,192 slots | Each organization has its own, and anonymous callers share theirs |
| A gateway admitted more than the 256 queries of its connection, and the ledger served them in order | A node's connection has 4,096. A gateway runs 24 lookups at a time, and merchants take turns |

**Cost.** A gateway serves at most 24 lookups by ID in each round trip to the ledger.

**Still open.** The clients of one wallet API share its limits at each node. The gateway cannot tell them apart behind the proxy that they need.

**Test.** `QueryFairnessTest`.
