# One alert was missing, and one was false

**Found by** an independent tester (a model).

| Form | Cause | Fix |
|---|---|---|
| Revoked keys left no committee with a quorum, but `NoActiveCommittee` was silent and `policy show` called the committee active | Both looked only at the committee's state | Both use the rule by which the ledger tells wallets to leave a committee |
| `OutboxWithoutPeer` fired for a group in two sites that accepted payments | The gauge counted only peers in other sites | It is at least 1 whenever the outbox can store a copy |

**Tests.** `LeakedVotingKeyTest` and `TwoSiteGroupTest`.
