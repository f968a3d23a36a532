# A captured hold had the wrong date and tip

**Found by** an independent tester (a model), in two forms.

| Form | Cause | Fix |
|---|---|---|
| A list for a period had a hold whose `ledger_time` was before that period | The period selects the capture, but the row had the batch of the authorization | A list dates each payment by the movement that selected it, as the settlement report does. A lookup still has the authorization's batch, from which the expiry counts |
| A report's row had an `amount` of 200 and a `tip_amount` of 300 | The tip belongs to the held amount, and only a part was captured | A row, and a `captured` event, limit the tip to what they pay. That also covers a claim that the locks paid only in part |

**Test.** `HoldApiScenario`, which `HttpApiTest` runs.
