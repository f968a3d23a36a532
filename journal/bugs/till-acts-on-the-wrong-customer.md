# The till page refunded or charged the wrong customer

**Found by** an independent tester (a model), in Chromium.

| Steps | Cause | Fix |
|---|---|---|
| "Refund it" after a hold was charged refunded the sale before it | Only a plain payment became the last sale | A hold that this till charges becomes the last sale, at the time of its capture. The question names the sale's amount and time, and no longer "the last customer" |
| A double click on "Cancel the hold" charged the hold below it | The row collapsed between the two clicks | On both pages, the second click of a double click does nothing on any button |
| A double click on "Add test money" topped up twice | The button was enabled again between the two clicks | The same |

Keeping a closed row's height would fix only the second case, and the status line moves the buttons too. A hold that the back office captures does not become the last sale, because that could happen just before a click.

**Test.** `WalletApiTest.pagesShowEachEndOfAHold`. It lets the first click finish its action, and then sends the second with a click count of 2.
