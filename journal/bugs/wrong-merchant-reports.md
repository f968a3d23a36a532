# The merchant's report was wrong or cut short

An independent tester (a model) compared reports and events with the requests that it had made.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reversal was listed as a second refund | The last equal refund was never marked as matched | Each is marked | `BackOfficeTest` |
| Rows lost their payment | The ledger cut a lookup to 4,096 events, and its index to 4,096 blocks, which the first attempt missed | The new `find_more_payments` continues it, 16 times at most, and then the lookup fails | `PaymentQueriesTest` |
| `merchant report` kept a truncated file | An HTTP/1.0 proxy ends a body without an error | The last row is required | `ReportCommandTest` |
| A formula behind Unicode space was not escaped | `\s` is ASCII | The Unicode classes | `BackOfficeTest` |
| `next_release_time` was too early after a key rotation | An extended reserve moves one batch at a time | The extension's end is reported | `ReturnBalanceTest` |
| A refund of 0.2.0 had an invented ID | Its hash has no note, like an SDK's number | Before rules version 3, a nonce beyond 2^48 is omitted, even if an SDK chose it | None; checked on a cluster of 0.2.0 |

A failed tap whose coins were released [had no `returned` event](released-tap-had-no-event.md).
An event outside the export was considered and not built: the feed would no longer equal the export, against which auditors check it, and a late certificate of the voided spend would repeat the event.

A refund through a gateway of 0.2.0 on an upgraded ledger still shows its hash. That gateway sends the same bytes as for an SDK's refund with that number, and stores no text, so nothing can tell the two apart.
Both the text and the number that is shown repeat that refund without paying again.
