# The ledger halted or stalled on ordinary hosts

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| With `noexec` data and temporary directories, a ready primary halted at its first lookup | RocksDB was loaded at its first use | It is loaded before any data is opened, and a failure names the cause and the setting |
| After a restart in another locale, the history was invisible | `%d` wrote the partition into file names with the locale's digits | Names use ASCII. Files with other digits are rewritten once, because each checksum covers the name |
| A mirror whose clock was corrected kept refusing its primary | A connection kept the verdict of its handshake | A connection ends once the clock enters its certificate's validity, and the client reconnects |

**Cost.** Every ledger node extracts RocksDB at its start. A payment index with a localized name stays on the disk unused.

**Tests.** `ArchiveAndRepairTest.filesWithLocalizedNamesStayInUse`, `ClientCertificateTest`. The `noexec` case needs the right to mount, so it has no test in the suite.
