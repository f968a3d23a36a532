# Padded certificates crashed the ledger, stopped evidence and starved reversals

**Found by** an independent tester (a model).

**Symptom.** A shopper settled certificates with 124 invalid votes over wide trees. A watchtower's query for their conflicts then exhausted the primary's heap, or exceeded the size of a response, and was repeated for ever.
A client without money delayed every reversal and batch with bundles of invalid votes.

**Cause.** The ledger logged a bundle as it came, and `find_conflicts` returned every vote with its decoded tree. All callers shared one backlog and one order, in which a submission waited for the verification of all earlier ones.

**Fix.**

- The log holds only a bundle's valid certificates, with one valid vote of each member. Votes of other keys are not verified.
- `find_conflicts` reduces each certificate in the same way, because earlier logs still hold padded ones.
- Anonymous callers have at most 256 KiB of unverified submissions in the order. The others are verified one at a time, with a backlog of their own, and take their position afterward (`VerificationLane`).

**Cost.** Large anonymous submissions use one core of a primary, and can fall into a later batch than the one in which they arrived. The backlog can reach twice `max_backlog_bytes`.

**Tests.** `PaddedCertificateTest.onlyValidVotesOfMembersAreLoggedAndReturned` and `largeAnonymousBundlesDelayNoGateway`.
