# A crash during the seal's fsync left a tap paid

`BenchCommandTest` failed in two of three full runs with `failed_tap_charged`: a terminal crashed, never reported a tap, and did not reverse it.

The seal that [reveals a damaged last commit](client-stores-miss-or-invent-damage.md) caused it. An acceptance took effect with its log record, but was
reported only after a second fsync, the seal's. The Node.js store had the same order since it got its seal.

Both now write the seal, report, and then fsync it; the next commit waits for that fsync. A killed process thus still finds its seal. Only a power loss
within that fsync, together with damage to that very record, goes unnoticed. A process that dies during the record's own fsync still leaves the tap paid.

The alternative was to make the seal the commit point, and to reverse an acceptance beyond it. Then a copy with an older seal than its log would reverse a
paid tap, and a failed seal write would have no definite outcome.

The fix takes one fsync out of each tap, and puts a 512-byte write to the page cache on the Java client's event loop. `IntentLogTest`, with a power
loss at every 100 µs, and `store.test.ts` show it.

On real processes, with nine in ten taps followed by a crash of their terminal, 113 of 4,080 crashes left a tap paid before the fix, and none of 12,041 after it.
These terminals crash between their writes, never during one.
