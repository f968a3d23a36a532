# One owner halted or stalled the guarantors

**Found by** independent testers (models), with valid spends only.

| How it showed | Cause | Fix |
|---|---|---|
| The heap grew by 2 MiB a second until `OutOfMemoryError` | A lock that stayed decoded kept the shared buffer, which a larger lock had grown | Trim the buffer |
| The same, with `signonce_guarantor_table_bytes` at 7 KiB | A decoded lock never shrank, and `max_table_bytes` omitted decoded locks | Trim after each change, and count them |
| The primaries of a followed committee halted on one settled spend | Its 1,100 overlapping records went through `RecordPage`, an RPC type with a limit of 1,024 | List them without that type |
| A primary sent one commit for ever | Released ranges expanded to 10 MB of records, above the message limit | The follower bounds a write by records, and the primary splits any larger one |

**Cost.** The gauge of the table's size is higher where locks have over 256 records.

**Tests.** `RecordTableTest.countsTheMemoryOfDecodedLocksAndKeepsItProportionalToTheirRecords`, and the two cases of `SpendFollowerTest` with thousands of records.
