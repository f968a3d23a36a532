# A refused refund ID paid with another amount

**Found by** an independent tester (a model), on separate processes.

**How it showed.** A late refund of 80 got `insufficient_funds`. After a deposit, the same `refund_id` paid 79. The first request still got
`insufficient_funds`, whose advice is a new ID, so a merchant that followed it refunded twice. `refund_limit_exceeded` had the same gap.

**Cause.** The ledger stored a refusal under a hash that includes the amount. Only a paid refund bound its ID to an amount.

**Fix.** Under rules version 6, the first authorized refund that exceeds the limit or needs a hold stores its amount under the spend and the ID.
Any other amount gets `refund_id_reused`. `not_settled` and `unauthorized` store nothing, because their senders repeat them.

**Rejected.** A second key in the command that records refusals. That command follows the whole message, so two amounts in one message, or one
that arrives while the other waits for its hold, could still both be decided.

**Cost.** Up to three more index lookups for each refund, and as many entries for a late or refused one. An ID that was refused before version 6 keeps
only its old protection.

**Test.** `RefundIdDifferentialTest` compares random IDs, aliases, signers and amounts with a map, through restarts. All four seeds failed before the fix.
