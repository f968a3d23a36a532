# A wallet reads its key's transfers once after each opening

**Problem.** An older copy of a wallet's directory paid a request ID again if it could not read the ledger, and the original had skipped its next coins, as after an abandoned tap.
The [earlier fix](../bugs/wallet-copy-repeats-transfer.md) gave up after 2 s of silence and called the rest inherent. It is not: a copy comes into use only by being opened.

| Option | Result |
|---|---|
| Read for 2 s before each transfer (the earlier rule) | Pays twice while the ledger or its payment index is down |
| Require the read before every transfer | No transfer works during an outage of the ledger, although the wallet has been open throughout |
| Treat each opening as a restore | A restored wallet waits until no signed coin is untracked. A lock with merged gaps never meets that, and a lock without a quorum blocks all others |
| **Require one successful read after a refresh, for each opening** | Chosen. It is one flag that is not stored, so no format changes |

The read alone still paid twice in one scenario: the original's transfer was accepted and not yet settled, so the ledger did not list it. Until the flag clears, a refresh therefore also asks the guarantors for
the offset of every lock. A higher offset makes the wallet wait as a restored one does. `fund` with a request ID had the same hole, because it ignored a failed read of the fundings; it now fails too.

**What remained,** until [the ledger registered transfers](ledger-registers-transfers.md). The offsets are not required, or a dead committee would stop the transfers from all others until the fallback time. So a copy misses a transfer that is unsettled while the ledger answers
and that transfer's committee has no quorum, if it then pays from other coins. Two copies that are open at once learn nothing of each other during an outage.

**Cost.** A process that starts during an outage of the ledger sends no transfer, and each `signonce wallet send` is such a process. Taps are unaffected. The first refresh makes one more call to each
partition and to each operator of the wallet's committees, and waits up to 1 s for a silent one.

**Tests.** `sdk/wallet-scenarios.json`, which `WalletScenarioTest` and `wallet-scenarios.test.ts` both run.
