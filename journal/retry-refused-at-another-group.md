# Another group refused the retry of a paid payment

**Found by** an independent tester (a model). One group took a spend that was reversed, and another accepted a second spend of that payment ID. Its retry at the first group got a final `wrong_payment_id`.

**Cause.** The majority of one group made the refusal final, although groups assign IDs separately.

**Fix.** `SpendInspector` asks every group of the acquirer. A spend that one of them has assigned is looked up on the ledger, as any retry is.

**Cost.** While another group has no majority, a duplicate is `pending` instead of refused. The refusal returns once the accepting group has forgotten the ID. It also stays while that group is not upgraded: a tester showed that waiting for it made every duplicate `pending` during an upgrade.

**Test.** `AcceptedRetryTest`.
