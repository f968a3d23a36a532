# The wallet page lost transfers, recoveries and a recovery code

**Found by.** An independent tester (a model).

**How it showed.** A pending transfer was paid twice after a reload, and without one a later equal transfer was dropped. A recovery never moved the coins of an abandoned tap, and a reload
left its key in the browser. A reload before the code was confirmed left a wallet without a code. A signed request could not be shown again.

**Cause.** Request IDs and the code were only in memory. Each recovery attempt used a new store, whose release delay equalled the timeout.

**Fix.** A transfer is stored with its ID when the user confirms it, and the page repeats it until it is final; an equal one is refused meanwhile. A recovery keeps its store,
resumes after a reload, and deletes it when nothing is left. Deleting it at the next load would lose signed transfers. The wallet is created only after its code is confirmed.

**Cost.** A lost wallet's key stays in the browser, not exportable, until its money has moved.

**Tests.** `wallet-pages-test.js`, run in Chromium by `WalletApiTest`.
