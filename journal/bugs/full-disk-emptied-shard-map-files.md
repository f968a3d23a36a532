# A full disk emptied the shard map's files

**Found by** an independent tester (a model), on real processes.

**Symptom.** The disks of an operator's four nodes were full for a minute. After space was added, no node started again, because `raft-meta` was empty. Only a recovery from a total loss remained.

**Cause.** Ratis 3.3.1 replaces a file through `AtomicFileOutputStream`, which renames its temporary file when it is closed, also after a failed write. That concerns the term and vote, the configuration,
each snapshot and its digest.

**Fix.** `ReplacedFiles` keeps a hard link to the last complete `raft-meta` and `raft-meta.conf`. The link is durable before any message reveals a term or a vote, and a node that finds an empty file there sends none.
So a start may restore an emptied file from its link: nobody has seen the version that failed. Damage changes both names, and still stops the start. A start also deletes an empty digest, an empty snapshot
without a digest, and an empty `raft-meta.bootstrap`. The node's own snapshots abort the stream after an error.

**Rejected.** Starting with no term and vote could elect two leaders in one term. A copy instead of the link needs space and two more fsyncs in each election. A replacement of Ratis's class would depend on the order of the class path.

**Cost.** The data directory's file system needs hard links. A `raft-meta` that an earlier release has emptied has no link, so that node needs a new disk.

**Tests.** `RaftRegisterTest.startsWithItsTermAndVotersAfterAFailedWrite`, `startsAfterAFailedWriteOfASnapshotsDigest` and `refusesToStartWithATruncatedTermFile`.
