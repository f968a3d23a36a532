# The votes of a repeated or refused certificate yielded no evidence

**Found by** an independent tester (a model).

**Symptom.** A second certificate of a claimed spend held the vote of another equivocator, who was never convicted.

**Cause.** The ledger answers a repetition with its first decision, and forwarded to the watchtowers only what took effect in the open batch.

**Fix.** It forwards every valid certificate that no gateway submitted. For a claim it sets `conflictRefused`, so the watchtowers fetch the settled certificate even if they have forgotten it.

**Cost.** Repetitions use the ledger's share of the watchtowers' index.

**Unchanged.** A claim is against the equivocators of its first certificate. An operator that a later one convicts is not added to it.

**Test.** `CertificateForwarderTest`.
