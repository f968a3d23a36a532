# A scrub read the page cache

**Found by** a model that compared the journal with the promises.

**Symptom.** Damage on the disk stayed unnoticed while the page was cached. Each pass read the page again and so kept it cached, possibly until a reboot, when the copy in memory is gone too.
The ledger's archiver likewise read a new file back from the cache before it deleted the original.

**Fix.** Those reads, and the check before a record is rewritten, open the file with `O_DIRECT` (`Disk.openUncached`). A file system without direct I/O is read as before.

**Rejected.** Evicting the pages with `posix_fadvise` destroys the intact copy that the node can still serve and repair from.

**Cost.** The scrubbers' 4 MiB/s now always reach the device. RocksDB still verifies the ledger's index through the cache; it is derived, and is built again whenever damage shows.

**Tests.** `PageCacheScrubTest`, `DirectFileTest`.
