# Damage that could be repaired stopped a node, or stayed

**Found by** an independent tester (a model). The whole-network simulation found the mirror's halt.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A ledger node never repaired its access policy's file, and could not restart | It took every damaged snapshot for its state | Other snapshots are rewritten from memory | `ArchiveAndRepairTest.damageToAnotherSnapshotIsRepairedFromMemory` |
| A mirror waited for ever for history that the primary had discarded | Its search kept the streams of the old lineage | They are dropped | `ArchiveAndRepairTest.restartOfThePrimaryDerivesWhatTheMirrorCannotCopy` |
| A restart of the primary did not derive history that both nodes lacked | It checked only what follows the mirror's snapshot | A read that it cannot serve leaves a marker file. The next start then checks everything, replays if its log is whole, and takes a snapshot for the mirror at once | The same |
| A mirror halted on a damaged record at the end of its log | It needed that record's checksum | It starts without one, as after a skip, and the scrubber repairs the record | `RecoveryTest.mirrorStartsWithADamagedRecordBeforeItsEmptyLastSegment` |
| A missing snapshot of the shard map was not repaired | The failed read was dropped | It counts as damage | `RaftRegisterTest.repairsADamagedSnapshotBeforeTheNextStart` |
| A node adopted a `tls.pem` whose key did not match | Only the certificate was checked | Parsing an identity signs and verifies once | `TrustChangeTest.shouldRefuseAnIdentityWithTheKeyOfAnother` |

A running primary now [derives such history in the background](history-that-both-nodes-lack.md).
Checking the whole history at every start beside an incomplete mirror was rejected: it would stall the ledger for hours.

**Cost.** After a damaged last record, one session starts without comparing the two logs.
