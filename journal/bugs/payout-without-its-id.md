# A report showed a payout without its ID

**Found by** an independent tester (a model). A payout that overlapped a rotation of the reversal key was paid, but its rows had no `recipient` and no `payout_id`, so they looked like no payout. Nothing repaired them.

**Cause.** The gateway stores those two texts as notes before it runs the transfers, and ignored the ledger's decisions on them. The other writers of notes check theirs.

**Fix.** A payout runs only if its notes are stored, and otherwise gets the retryable `reversal_key_unregistered`. A refused note is looked up first. Without that, a merchant that had revoked the key could no longer get the answer to a payout that was paid.

**Test.** `PayoutHandlerTest`.
