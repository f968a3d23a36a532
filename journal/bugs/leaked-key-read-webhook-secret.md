# A leaked API key read a webhook's secret

**Found by** an independent tester (a model), on separate processes.

**How it showed.** The holder of a copied key listed the webhooks, and sent the listed fields as a creation. It got the secret, which outlasted the key, and left no trace.

**Cause.** A repeated creation always returned the secret, and the list has every field of the request.

**Fix.** A repetition has the secret only for 10 minutes, and only until a list has shown the webhook. That serves the retry of a lost answer. A list records this in the table.

| Rejected | Why |
|---|---|
| A new secret with each new API key | Every routine replacement of a key would stop the deliveries, and the receiver would still trust the old secret |
| A secret token in the request | The retries of clients of 0.5.0 have none, so they would lose the secret after any status 503 |
| Only the first answer has it | The gateway cannot know whether that answer arrived |

**Cost.** A program can no longer fetch the secret later. One more table entry for a webhook that is listed in its first 10 minutes.

**What remains.** Someone who holds the key in those 10 minutes, and knows the ID and the URL without a list, gets the secret. So does one who lists at a gateway that the next cannot reach.

**Test.** `AcquirerApiTest.listedWebhookDoesNotRepeatItsSecret`.
