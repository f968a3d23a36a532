# The TypeScript history kept the refund of a reversed tap

An independent tester (a model) paid 1,000, refunded 720 and reversed the tap. The history showed the payment as failed and the refund as completed, 720 more than the balance.

A reading of the ledger failed the payment first, and the scan for refunds then skipped it. Both now use one function, which fails the refund too. `wallet-history.test.ts` shows it.
