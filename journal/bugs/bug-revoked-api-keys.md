# A revoked API key worked again, stayed valid, or kept its streams

**Found by** independent testers (models).

| How it showed | Cause | Fix |
|---|---|---|
| After `keys restore`, the next `revoke-key` made an earlier revoked key valid | The file replaced the gateway's list | A gateway only adds to its list, stores it, and merges its peers' lists |
| `revoke-key` succeeded for a key that is no merchant's | No check | It asks the ledger, and refuses only on a definite answer, so that an outage blocks no revocation |
| One flipped bit in a gateway's stored list revoked another key at all gateways | The file had no checksum | A damaged list counts as missing (`StoredRevocationsTest`) |
| A revoked key kept its evidence streams, which used up the merchant's limit | The key was checked once | It is checked every second |

A token depends on the number of its holder's revocations. With an outdated list the command would therefore revoke an old key again and leave the current one, so it first merges
the gateways' lists. It does so with `--token-secret` too; only `--offline` skips that. A starting gateway
authenticates nobody until a peer has answered, because its file and its disk may be outdated. Payments and reversals need a peer anyway; now the back office needs one after a start too.

The first answer once sufficed, even from a peer whose list was outdated too. A starting gateway now waits up to 2 s for the others (`KeyRevocationServiceTest`). It cannot wait for one that is down, because two gateways must take payments.

**Failed attempt.** While no gateway answered, the command wrote the revocation and exited with 3. Its repetition could not tell that revocation from an older one, and so revoked the
replacement too. Now such a run changes nothing.

**Cost.** Method 19, one call to each peer every 2 s, and `revocations.json` in a gateway's data directory. While no gateway answers, the command may need `--offline`.

**Tests.** `BackOfficeTest`, `KeyProtectionTest`.
