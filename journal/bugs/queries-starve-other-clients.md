# One client's queries starved the others

**Found by** independent testers (models). 8,350 anonymous long polls failed 16 of a merchant's 20 status requests, and 300 did the same to the users of a wallet API.
One merchant's 500 lookups failed over half of another's refunds.

| Cause | Fix |
|---|---|
| A waiting poll held a slot for queries | Polls have their own limits. Beyond one, the poll that would wait longest fails |
| All callers shared 8,192 slots | Each organization has its own, and anonymous callers share theirs |
| A gateway admitted more than the 256 queries of its connection, and the ledger served them in order | A node's connection has 4,096. A gateway runs 24 lookups at a time, and merchants take turns |

**Cost.** A gateway serves at most 24 lookups by ID in each round trip to the ledger.

**The wallet API.** Its clients shared its memory and its limits at each node. The gateway now divides them by address, and an address's share by `X-Forwarded-For`. The header needs no trust and no setting,
because it only divides its sender's share. A lone client, or a proxy without the header, gets 80% of each limit.

**Tests.** `QueryFairnessTest`, `WalletFairnessTest`.
