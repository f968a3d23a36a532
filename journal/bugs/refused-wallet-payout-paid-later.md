# `sendAll` paid a payout that it had reported as refused

**Found by.** An independent tester (a model).

**How it showed.** One payout of a list was pending, and another got `INSUFFICIENT_FUNDS`. The caller topped up, paid the second under a new ID, and repeated the list for the first.
The second recipient was paid twice.

**Cause.** A refusal before signing was not stored, so the repetition signed that payout.

**Fix.** The history log records the refusal before the call returns, and a repetition gets it again. Reporting such a payout as pending was rejected, because a pending result has a spend.

**Cost.** Repeating a list after a top-up no longer pays its refused payouts; they need a new ID. Refusals of 0.3.0 are not known. The history log has a third record format.

**Test.** `WalletRetryTest.payoutThatWasReportedAsRefusedIsNotPaidByARepetition`.
