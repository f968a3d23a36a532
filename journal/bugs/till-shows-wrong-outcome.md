# The till page refunded by a double tap, and showed the wrong outcome

An independent tester (a model) saw "Refund it" move under a second tap, an empty form after a reload, an error over a paid sale, and "Paid" above another request.

The page kept outcomes in memory, shared one status line among concurrent requests, and refunded without asking.

It now serves one request at a time and shows no button meanwhile. It stores which tap was last, reads the outcome from the terminal's store, and asks before a refund.
A cashier cannot start a request during a check. `wallet-pages-test.js` shows it in Chromium.

The first attempt kept the last tap in `localStorage`. A second tester (a model) killed Chromium, which writes that late, and saw an earlier tap's outcome. It is now in IndexedDB.
