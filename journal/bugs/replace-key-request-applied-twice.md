# One `replace_key` request applied twice

**Found by** an independent tester (a model), on separate processes.

**How it showed.** The link between two gateways failed. A request timed out at one and got status 200 with key version 1 at the other. The first
then applied it again, so the returned key was invalid.

**Cause.** The new version is the holder's count of revocations plus one. Gateways also exchange that count in the list that serves
`merchant revoke-key`, apart from the table. So a gateway could have the count without the record of the request that caused it.

**Fix.** A gateway adopts a peer's list only after it has merged that peer's table, in a pull that starts after the list has arrived.

| Rejected | Why |
|---|---|
| Count only from the table | A key that the file has revoked would be revoked again instead of the current one |
| Serve peers only the file's part of the list | The stored list and the commands need the total, so it needs a second file, and a gateway of 0.5.0 still sends the total |
| Let the home decide the new version | A revocation must apply while the home is down |

**Cost.** One more call when two lists differ.

**Still possible, by reading.** `merchant revoke-key` copies the gateways' counts into its file. If it runs during the seconds in which two attempts of one
request are open at gateways that cannot reach each other, the file can carry the count ahead of the record.

**Test.** `KeyRevocationServiceTest.revocationOfAPeerArrivesOnlyWithItsTable`.
