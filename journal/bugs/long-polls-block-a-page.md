# A wallet page's long polls blocked its other calls

**Found by.** An independent tester (a model).

**How it showed.** With six committees, an accepted transfer appeared after 20 s or more.

**Cause.** `watch` kept one call open for each committee, and Chromium opens six HTTP/1.1 connections to a host.

**Fix.** Through the wallet API, only the three newest open committees have a long poll. The wallet asks about each other one once a second.

**Cost.** Those calls, and up to 1 s until such a committee's funds appear.

**Test.** `wallet-watcher.test.ts`.
