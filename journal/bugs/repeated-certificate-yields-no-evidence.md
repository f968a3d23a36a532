# The votes of a repeated or refused certificate yielded no evidence

**Found by** an independent tester (a model).

**Symptom.** A second certificate of a claimed spend held the vote of another equivocator, who was never convicted.

**Cause.** The ledger answers a repetition with its first decision, and forwarded to the watchtowers only what took effect in the open batch.

**Fix.** It forwards every valid certificate that no gateway submitted. For a claim it sets `conflictRefused`, so the watchtowers fetch the settled certificate even if they have forgotten it.

**Cost.** Repetitions use the ledger's share of the watchtowers' index.

**Unchanged in 0.4.0,** and [fixed in 0.5.0](../decisions/claims-of-further-certificates.md). A claim is against the equivocators of its first certificate. An operator that a later one convicts is not added to it.
The first certificate still makes at least 2k-n bonds liable. Bonds are in partition 0, and each way to tell it of another operator breaks a program of 0.3.0. None was implemented:

| Design | Obstacle |
|---|---|
| A new credit | A primary of 0.3.0 halts on its tag, so it needs a rules version that all partitions start together. An export reader of 0.3.0 then fails on it |
| The claim's credit again, with all operators | Partition 0 of 0.3.0 lists the claim twice for a bond, and replaces its unpaid amount with one that misses payments in transit. It could pay twice |
| The same, after the first claim's windows have ended | It needs a queue in the snapshot, and the checker of 0.3.0 reports a spend that is claimed twice |
| Partition 0 adds the operator of each conviction that names the spend | The checker of 0.3.0 reports the payment as a wrong share, and only an operator's first conviction is sent |

**Tests.** `CertificateForwarderTest`.
