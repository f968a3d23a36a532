# The pages gave false causes, and a history that did not add up

**Found by** an independent tester (a model), in a browser.

| Symptom | Cause | Fix, and what was rejected |
|---|---|---|
| The till called an expired code a double spend, and the console counted it | The wallet's release of the coins causes `conflict` too | The gateway lists a conflict only if an operator names another spend. Excluding only named releases was not enough: operators coalesce that record after a minute. A released method cannot gain a refusal code, so the till first worded its message by the request's age. That called a spent code expired, and was no limit of the design: the ledger keeps what consumed each coin. After a `conflict` the till now asks it, with `get_coin_use`. The verdict of the refusal would not do, because the terminal's reversal overwrites it |
| The wallet offered a request that the till had dropped | Only the Cancel button sent a message | The till holds a Web Lock for its request, which the browser releases at a reload or crash too. A message at `pagehide` would miss the crash. Between devices there is no channel, so the offer ends after 5 minutes |
| After a recovery, the old wallet showed 0.00 below a history of 47.20 | It read the other device's spends only to recognize request IDs | They enter the history, marked. Its index lists no transfer from the account and no lock that has come and gone, so a last row shows any remainder. That row alone would have added up without explaining anything |
| A refund to the old key went unnoticed | The recovery deleted the old key after one sweep | The key is kept and polled, every 5 to 60 s. `watch` was rejected: each watched key takes up to three of the browser's six connections |
| A row said "not charged" while the balance said "is being paid" | A voided tap's coins stay `unsettled` until they return | The entry has `isReturning`, and the page derives both texts from it |
| Locking expired coins again added a top-up | Every funding made an entry | Only a funding with new money does |
| An outage showed only after 30 to 90 s | A failed long poll woke no synchronization, which had a timeout of 30 s | It wakes one, and the page uses 8 s |
| Exception text reached the user | Any `message` was shown | Only that of a `UserError` is; other errors are mapped by class or code |

**Tests.** `page-messages-test.js`, `wallet-history.test.ts`.
