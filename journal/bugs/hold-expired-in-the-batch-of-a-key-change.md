# A hold expired although its acquirer's key had been revoked

**Found by** an independent tester (a model), with no fault. A hold outside partition 0 was due in the batch that revoked or rotated the reversal key. It expired, while an equal hold in partition 0 was extended.

**Cause.** A partition expires holds before it closes a batch, and receives partition 0's changes of that batch only afterward.

**Fix.** From rules version 6, a partition with due holds sends their payees to partition 0. That answers once it has closed the batch, and names the payees whose holds it extends. The `ExpireHolds` command
stores them, so a replay needs no call. Their holds move to the next batch, where the partition knows the extension itself.

**Rejected.** Expiring every hold one batch later, which delays every shopper's money. Promising the extension only from the end of the batch, although gateways stop capturing at the revocation.
Sending the list of all extended acquirers, which anyone can make long.

**Cost.** A partition with due holds closes its batch one commit of partition 0 later, plus a round trip for each step of 1,024 holds that has new payees. The log has one new command tag.

**Test.** `LedgerHoldTest`, for each partition and both changes. The history checker still allows such an expiry, because an export does not show from which batch version 6 applies.
