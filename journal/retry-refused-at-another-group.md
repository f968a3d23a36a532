# Another group refused the retry of a paid payment

**Found by** an independent tester (a model). One group took a spend that was reversed, and another accepted a second spend of that payment ID. Its retry at the first group got a final `wrong_payment_id`.

**Cause.** The majority of one group made the refusal final, although groups assign IDs separately.

**Fix.** `SpendInspector` asks every group of the acquirer. A spend that one of them has assigned is looked up on the ledger, as any retry is.

**Cost.** While another group has no majority, a duplicate is `pending` instead of refused. The refusal returns once the accepting group has forgotten the ID.

**During an upgrade.** A group that is not upgraded cannot be asked, and a tester showed that waiting for it made every duplicate `pending`. Counting it as opposed refused the retries of its payments.
Now the ledger is asked first, and a spend that it has paid is not refused. Nor is any spend if this group's own was reversed. The refusal remains if both groups accepted and the second certificate has not reached the ledger,
which looks like a plain duplicate.

**Test.** `AcceptedRetryTest`.
