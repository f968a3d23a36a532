# A failed write of the registry's copy failed a wallet's operation

**Found by** `NetworkSimulationTest`, seed 3, after other changes had moved its draws. A failed `fsync` met the file in which a wallet keeps the ledger's registry, and the operation that had read the registry threw.

**Cause.** The write was part of the refresh, although the file is only a copy for outages of the ledger. The failure also skipped the rest of that refresh.

**Fix.** The wallet logs the failure and continues, and its next refresh writes the file again. Failures of the wallet's own log still stop it.

**Test.** That seed, unchanged.
