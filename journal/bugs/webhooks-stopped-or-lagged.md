# Webhooks stopped or lagged

**Found by** an independent tester (a model), in five forms.

| Form | Cause | Fix |
|---|---|---|
| A gateway that restarted without its peers took the webhooks back, and delivered none | The others yielded to any gateway that answered a poll | They yield only to one that has recovered |
| The takeover of 1,000 webhooks took 22 s | The shared reader started at the newest sealed batch, so each idle webhook's older cursor needed a read of its own | It starts at the oldest cursor of the last minute. An older one, such as that of a dead endpoint, still reads alone |
| A 200 with a header line above 8,192 bytes, or with malformed headers, acknowledged nothing | The library discards a response whose headers it cannot read | The status counts as soon as it is read. Higher limits would only have moved the failure, and let an endpoint use more heap |
| A busy webhook kept a name's old address | A connection had no maximum age | It is replaced after 30 s |
| A name's fourth address was never tried | Three connect timeouts fill an attempt, and each attempt began at the first address | After an attempt without a status, the next begins three addresses later, and one more if that would repeat a start. A second tester found that case, with three addresses of which the first never answered. A random order would have made every new connection wait for dead addresses |

**Still open.** A recovered gateway that reaches its peers, but neither the ledger nor the endpoints, keeps the webhooks. If gateways yielded whenever their reads failed, an outage of the ledger would pass the webhooks to all of them, and each would deliver the backlog.

**Tests.** `AcquirerApiTest`, `WebhookDispatcherTest` and `WebhookClientTest`.
