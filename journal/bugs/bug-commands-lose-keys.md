# Commands lost keys

**Found by** an independent tester (a model), except for the last three rows, which a search of every file write found.

| How it showed | Cause | Fix |
|---|---|---|
| `keys backup` omitted `treasury` and `signing.key.next` | It took four suffixes and three directory levels | Keys are selected by content at any depth, and other files are listed |
| `merchant api-key --write merchant.key` replaced the account's key; so did `report` and `endpoints` | No check | An output file replaces only one of its own kind |
| `certificate renew` in an older backup told the operator to install untrusted certificates | It did not compare the directory with the announcement | It refuses before it writes, as do `node add` and `node replace`. `list` names the cause |
| Two `account create` commands could print two keys and keep one | A check, then a rename | A key file is created with link(2), which fails if it exists |
| Of two `cluster generate` commands, the failing one deleted the other's keys | The same | Creating `organizations/` reserves the directory |
| A repeated `rotate-key` could delete the key that its first run was making current | Any refusal deleted the `.next` file | It stays if the ledger has that key |

Refusing only files that look like keys would still have let a report replace a backup or `revocations.json`.

**Cost.** Creating a key needs a file system with hard links. Version 0.3.0 refuses to restore a backup that holds a key under a name that it omitted.

**Tests.** `KeyProtectionTest`, `OperatorLifeCycleTest`. The last row needs a delayed operation, and has no test.
