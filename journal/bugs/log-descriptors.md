# A long log exhausted the file descriptors

**Found by** a reading of the code (a model), and shown by `LogDescriptorTest`. Beyond 64 GiB of backlog, a gateway's outbox used up the reserve of 2,048 descriptors.

**Cause.** Every segment of a log stayed open.

**Fix.** Only the newest 128 do. An older one is opened for each operation, and stays open from a write until its fsync (`SegmentFile`).

**Cost.** A `stat`, an `open` and a `close` for each read beyond the newest 4 GiB of a log. It was not measured.

**Test.** `LogDescriptorTest`.
