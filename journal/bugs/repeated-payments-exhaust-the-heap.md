# Repeated payments exhaust the heap of a gateway group (open)

**Found by** an independent tester (a model). One merchant repeated 400,000 payments every 10 s. The table of payment IDs passed its limit of 4.2 million entries, and two of three gateways with 192 MiB of heap exited.

**Cause.** A repetition appends a renewal, but does not count as a payment. Until 520,000 new IDs have arrived, the oldest block cannot expire and the table does not count as full.

No fix was built. These were considered:

| Option | Obstacle |
|---|---|
| Drop an oldest block whose entries were all renewed | One entry that is never repeated keeps every later block. The test has such an entry |
| Count the table as full | Only new payments let it shrink, so it would stay full |
| Refuse only repetitions at the limit | On a quiet home, honest retries would be refused until 520,000 new payments have arrived |
| Move the oldest block's current entries to the end, at the limit | A move restarts an entry's count of later payments, so no entry expires while the repetitions last |
| At the limit, mark a repeated entry instead of appending it, and move the marked entries when their block expires | The likely fix, with one bit for each entry. The marks must survive a restart and reach the peers, which changes the log's format and the journal's pages |

**Test.** `PaymentIdStoreTest.repeatedPaymentsStayWithinTheLimit`, as an expected failure.
