# A new committee's lock was proven before gateways knew the committee

**Found by** an independent tester (a model).

**Symptom.** In the batch of a committee's registration, a transfer created a lock of it in another partition. The lock was proven at once, and its payment got `unknown_committee`.

**Cause.** A partition took a committee without a registration height for an old one, also when the registration had not reached it yet.

**Fix.** A committee that the partition does not know is not announced, so its certified locks wait, as they do in partition 0. That wait is the only cost.

**Test.** `CertifiedLockTest.lockOfANewCommitteeIsNotProvenByAPartitionThatLacksTheRegistration`.
