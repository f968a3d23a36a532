# An administration command succeeded, and left an outage or a broken directory

**Found by** independent testers (models).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With another operator's `operator.json` in the directory, `replace-ca` never reached the ledger | The file's existence meant "not registered yet" | It counts only with this operator's key | `RepeatedCommandTest` |
| `operator retire` left only a 4-of-4 committee with a convicted member | No check | It checks every successor before its first change; so does `committee register` | `CommitteeGuardTest` |
| A node that was added during `node remove` vanished from the manifest | No lock | Commands that change a cluster directory exclude each other | `RepeatedCommandTest` |
| A refused `node add` in a restored directory blocked `node recover` | It wrote before it checked | It checks first, and `node recover` is repeatable | `RepeatedCommandTest` |
| `node add NODE --host` ignored the host, and a node with a changed address gave no reason | No check | The command refuses, and the node names the shard map's address | `RepeatedCommandTest`, `NodeFilesTest` |

**Cost.** An urgent `certificate revoke` must first interrupt a waiting `node replace`.
