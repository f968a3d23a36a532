# A new disk knew no announcements during a ledger outage

**Found by** independent testers (models). While the ledger was down, a guarantor with a new disk served the internal calls of a revoked node, or stayed unready after a CA replacement.
A gateway with a new disk was ready and refused every payment. `shard list` and `node list` never applied revocations.

**Cause.** Only ledger nodes were asked, because every node of an operator can sign an announcement. A guarantor served before any had answered.

## Fix

- Ledger nodes sign the announcements that they store. Guarantors and gateways keep these endorsements, and fetch them from each other while no ledger node answers. A guarantor asks the gateways too, whose CA and addresses never change.
- A revocation made during the outage has no endorsement. A guarantor refuses a name, in memory, if two of its peers revoke it.
- A guarantor refuses internal calls until its first poll has ended, which covers an old disk. A new disk needs an answer from the ledger, a gateway or two peers.
- The operator's commands ask the same sources first, and the console does so in the background.

Adopting whatever two peers agree on was rejected: after `node replace all`, four revoked nodes hold the addresses in `network.json`, and a forged serial would block the real one for good.

**Cost.** Method 27 and a snapshot file. If the ledger hangs, a guarantor joins its shards 2 to 6 s later after a start.

**Limit.** The ledger must have run 0.4.0 before the outage. The certificates of the ledger, acquirers and watchtowers still cannot be revoked; no document promises that.

**Tests.** `AccessReplicasTest`, `AnnouncementOutageTest` and `TrustChangeTest.shouldOnlyAddRevocationsUnderTheCurrentSerial`.
