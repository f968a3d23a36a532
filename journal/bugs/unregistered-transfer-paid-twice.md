# Two copies of a wallet paid one request ID during an outage of the ledger

**Found by** a review of the known issues (a model). It was an expected failure in both SDKs.

**Cause.** After 2 s without an answer from the ledger, a wallet submitted its transfer without the [registration](../decisions/ledger-registers-transfers.md). The argument that this has no fix
only showed that a wallet cannot both send without the ledger and exclude its copies. It chose availability for every caller, although a transfer is irreversible.

**Fix.** A transfer to another key stays pending until the ledger has registered it. The option `isOnlyCopy` restores the earlier behavior for a caller that has no second copy.

- A required registration waits for the ledger client's whole timeout. With 2 s, a slow link would never have completed one.
- The Java wallet stores that a transfer was accepted, and TypeScript uses its request's answer. Otherwise a restart during an outage would turn an accepted transfer back into a pending one.
- A ledger whose disk is `low` refused every operation that no gateway submits, which would now stop all transfers. It takes registrations within a share for each owner. The certificate of the same transfer
  is larger and is always taken, so this opens no new way to fill the disk.

**Rejected.** Submitting a registered transfer again without the ledger: a copy of an earlier release may have paid its request since.

**Cost.** Without the option, no new transfer completes while the owner's ledger partition is down, and a call takes about 13 s in Java and 33 s in TypeScript to say so. Each accepted transfer adds one record and one
fsync to the Java wallet's log, which has version 8. A ledger without rules version 5 registers nothing, so it needs the option too.

**Tests.** `sdk/wallet-scenarios.json` in both SDKs. `WalletCopyDifferentialTest` now also loses registrations, and its mutant is the option. `RegisteredTransferTest` covers the low disk.
