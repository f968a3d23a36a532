# One undecided certificate filled the outbox

**Found by** reading, and shown by `UndecidedCertificateTest`. If the ledger kept answering `unknown_lock` or `wrong_partition` for one certificate, the gateway
in time refused every payment.

**Cause.** The log is deleted only up to its oldest unfinished entry, and that entry's age counts in the time rule.

**Fix.** Every 10 s such an entry is written again as a new one, on two gateways, and the old one is released. Dropping it would lose a payment that a repaired ledger can still settle.

**Cost.** None for other entries. While it exists, refusals that need an empty backlog are mostly `PENDING`.

## The same for reversals

An independent tester (a model) reversed one tap of a committee without a quorum. After 928 further reversals, a group with an outbox of 1 MiB refused all.
Age does not matter there, so each gateway moves its oldest entries to the end of its own log, with their IDs, once most of the log is finished. The same class tests it.
