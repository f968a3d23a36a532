# A reclaim displaced a timely certificate that no gateway had submitted

**Found by** an independent tester (a model), with batches of 2 s. The owner sent five large bundles with invalid votes. A valid certificate then waited 15 s behind them while batches closed, and got `lock_reclaimed`.

**Cause.** Beyond 256 KiB in progress, an anonymous submission gets its position only after its verification, so that such callers cannot delay gateways or batches.

**Fix.** A batch that has due reclaims first verifies the submissions that arrived before the previous batch began to close. The promise covers only certificates that arrive two batches before the fallback time, so younger ones need not hold it.

**Rejected.** Waiting for every earlier submission would let anonymous callers delay each batch by their whole backlog, about 20 s.

**Cost.** None while that backlog takes less than a batch, as with the defaults. With shorter batches, anonymous callers can delay a batch that has reclaims by the rest.

**Test.** `PaddedCertificateTest.reclaimWaitsForACertificateThatIsBehindLargeAnonymousBundles`.
