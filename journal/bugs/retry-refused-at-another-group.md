# Another group refused the retry of a paid payment

**Found by** an independent tester (a model). One group took a spend that was reversed, and another accepted a second spend of that payment ID. Its retry at the first group got a final `wrong_payment_id`.

**Cause.** The majority of one group made the refusal final, although groups assign IDs separately.

**Fix.** `SpendInspector` asks every group of the acquirer. A spend that one of them has assigned is looked up on the ledger, as any retry is.

**Cost.** While another group has no majority, a duplicate is `pending` instead of refused. The refusal returns once the accepting group has forgotten the ID.

**During an upgrade.** A group that is not upgraded cannot be asked, and a tester showed that waiting for it made every duplicate `pending`. Counting it as opposed refused the retries of its payments.
Now the ledger is asked first, and a spend that it has paid is not refused. Nor is any spend if this group's own was reversed.

**Before the ledger has it.** A further tester (a model) cut the old group off from the ledger, and got the final refusal for a spend that it had accepted. `OutboxSearch` now reads that group's outboxes
before the ledger is asked, with the method that a starting peer uses. The refusal needs a complete scan of all members but one that lacks the spend.

| Rejected | Why |
|---|---|
| `pending` for every duplicate | The terminal takes it to the old group, which charges it |
| Asking the guarantors whether they have voted | Only the owner may read its records |
| Sending the old group a claim of the ID | It assigns the ID, so that member would refuse the spend that its peers have accepted |

During an upgrade of several groups, a duplicate takes 20 ms longer and causes a scan of each other gateway, one round at a time. It is `pending` if their backlog exceeds 8 MB.

**Still open.** A gateway of 0.2.0 lacks that method, so the refusal remains beside such a group. Only the retired method 414 would show its outbox, and no code falls back to a retired method.

**Test.** `AcceptedRetryTest`.
