# Wallets stopped or misplaced money when an unrelated part of the network was down

An independent tester (a model) found these on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| With the first acquirer down, a TypeScript wallet released nothing and sent nothing | Its router defaulted to the first acquirer's gateways | It uses all, with lanes of one acquirer and standbys of another, as Java does |
| In the batch of a committee's registration, TypeScript top-ups got `invalid_terms`, and transfers reached the recipient's account | It read the registry at partition 0, which alone lists a new committee at once | A funding reads the registry at the account's partition, and a spend at one of its locks. Java's transfers do so too |
| With partition 0 down, no TypeScript wallet synchronized | The same reads, and that of the time | The time comes from the account's partition |
| With several genesis committees, one partition's outage hid the money that arrived in another | A refresh read every committee's partition, and failed as a whole | It probes the other partitions, and leaves out one that has been silent for 5 s |
| A refund was locked in a committee that was down | The quorum check was skipped for the return's own committee, although no quorum certifies that move | It is skipped only if that is the only open committee. If none answers, the return stays in its own |
| After a top-up in a healthy committee, every tap was still signed from the stopped one | The order of inputs ignored failed quorum checks | A committee without a quorum gets a stored penalty, and each refresh checks it again in the background |

A refresh that leaves out a partition applies the rest, and then fails if the wallet has money there, so that no caller takes that balance for current. A sweep never reports an empty wallet after such a refresh.
TypeScript's first reading leaves out nothing, because it alone tells a restored lock from a received one.

A second tester (a model) found that the first version took a left-out partition for a lack of money: `wallet restore` reported a balance of 0, and `redeem` answered `insufficient_funds` in both SDKs. Both are now `UNAVAILABLE`.
A lock that a wallet has never seen is still missing from its balance until that partition answers.

**Not changed.** A restored wallet sends no transfer while one of its locks has no known offset. That lock may have paid the same request ID without a registration, and paying twice is worse than waiting.

**Cost.** With several genesis committees, each refresh starts with one more round trip. With several open committees, locking a return takes one round trip to the guarantors.

**Tests.** `WalletCommitteeTest`, `wallet-outages.test.ts` and `gateway-router.test.ts`.
