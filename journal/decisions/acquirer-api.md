# The acquirer's API and its replicated table

## The problem

A merchant took one `merchant create`, and each terminal one `merchant api-key`. Each starts a JVM and asks the ledger, so 14,000 terminals took about six hours.
A revocation was a file that somebody copied to each gateway. Nothing listed the keys that existed, and nothing bounded a payment's amount.

The API needs state that every gateway reads on the payment path, that any gateway can change, and that survives the loss of a gateway or a group.

## Where the state lives

Only the last option was built, so the others have no measurements.

| Option | For | Against |
|---|---|---|
| A log of ledger notes, which gateways follow | The first note of a subject wins, so it is a compare-and-set with a mirror behind it | A leaked key could not be revoked during a ledger outage, which the file allows today. Webhook cursors would grow the ledger for ever. A gateway with a new disk would still need its peers |
| Consensus among the gateways | Exact uniqueness of IDs and references | A fourth replication protocol, which must survive lost disks. With two groups, the loss of either leaves no majority |
| The group state | It exists | It covers one group, sends everything at each change, and acknowledges nothing |
| **A map whose entries merge, with a read round and a write round** | No leader and no recovery procedure: a new disk only merges. The same table holds the webhooks' cursors, without the rounds | Two concurrent requests at two gateways are not ordered |

The API is shaped so that merging is enough:

- A merchant is identified by its account, not by the acquirer's reference, so a race cannot give two things one identity. The import resolves references, and refuses one that names two merchants.
- Each field is its own entry, so setting a limit cannot undo a concurrent revocation.
- A key's version is a counter whose higher value wins. It feeds the existing list of revocations, so the file commands and the API revoke the same keys.
- A request's ID is an entry that is merged together with its changes. A gateway merges a peer's table only once it has all pages, so it never sees a later change without the earlier request's ID. A late replay therefore changes nothing.
- An entry's revision is a counter, and the wall clock only breaks ties. With the clock first, a paused gateway could finish a duplicate of an old request, and beat a newer one.

**Half of the gateways, not a majority.** With two groups a majority is four of six, so a lost group would stop every revocation. Two halves can take changes at once only when the network splits exactly so.
Each round also waits for every gateway that is not known to time out, so a 200 normally means that all gateways enforce the change.
Half proved [too few](../bugs/acquirer-table-missing-after-a-start.md): a 200 now needs two gateways of every group.

The acquirer's own keys are derived from the token secret like all others, with the name and scopes under the MAC. Stored keys could be listed, but the first one would need a root key that cannot be revoked.

## The largest payment

A gateway cannot tell a new payment from the retry of one that was accepted under a higher limit. So the refusal goes through `RetryResolver`, and is `pending` with a reason, like the acquirer's floor.
Reasons travel only in methods that 0.4.0 lacks, so old terminals never see the new code.

## One feed for all merchants

The merchant's feed uses an index of blocks by payee. An acquirer has an event in nearly every block, so its feed reads the blocks in order and needs no index. Settlement does no more work than before.
The page crosses the network as opaque bytes, and three threads of the gateway decode it. Order references and tips are notes in the merchants' partitions, and one call fetches them for many merchants.

A partition learns of a new merchant only at the end of the batch, although that merchant can be paid at once. A filter by "is this my merchant?" would skip those payments for ever.
My first guess was that only a lost announcement causes this; in fact the announcement goes only to the account's own partition, so it is the normal case. The feed now stops at a gateway's certificate for an unbound payee until the binding can have arrived.
`AcquirerFeedTest` covers it.

## Measurements

`AcquirerBenchmark`, with the ledger's six partitions, three gateways and the client on the same six cores of a busy machine. Each row lists all rounds of one run; the first round is cold.

| | Decoding and encoding in one task | In parallel tasks |
|---|---|---|
| One reader, thousands of events a second | 79, 120, 86 | 100, 134, 101, 99 |
| A reader for each partition | 275, 321, 211 | 299, 309, 259, 281 |
| The acquirer's webhook | 96 | 139 |
| 1,000 merchants and 14,000 terminals over HTTP | 2.8 s | 3.3 s |
| The same with the command | 6.9 s | 8.3 s |

The parallel tasks do not touch onboarding, so the last two rows show the noise. The ledger's CPU time for an event varied from 6 to 23 µs between rounds, because it was also indexing and compacting the payments that had just been loaded.

A tap gains two hash lookups: its merchant's limit, and whether its terminal is revoked. In a loop over 14,000 terminals, the check of a key took 411 to 477 ns without any limit or revoked terminal,
and 392 to 559 ns with 1,000 of each (three rounds of each, on shared cores). An idle gateway sends two more calls a second.

The whole system's CPU time for a tap was not compared before and after.

## The CSV file

The importer shares its reader with the payout file. Of 67 variants of a sample, as spreadsheets and people save them, one was misread without a warning: a row of totals became a merchant with the reference `Total`. It is now refused.
Amounts with an exponent, a point or a separator are refused on purpose, because the unit or the digits are in doubt.

## What a tester found

A tester who had not written the code ran six gateways through kills, a wiped disk, outages and a key rotation, and saw no wrong answer. It found that a name could carry control characters into a CSV file, and that a tip with a wrong
`amount` blocked the right one for ever. Names now refuse them, and a tip's note is keyed by the amount too. By reading, it found that [a gateway could start without a change](../bugs/acquirer-table-missing-after-a-start.md).

## What stands in the way

- One reader is a chain of two ledger calls, the encoding, the transfer and the client's parsing. It does not reliably reach 120,000 events a second; readers by partition do.
- A till's list reads all of its merchant's movements in the period. An index by terminal would cost every payment an entry on the ledger.
- Request IDs are never forgotten, so the table has a fixed limit of 500,000 entries. Expiry would have to trust the wall clocks.
- Two different requests with one ID at the same moment could both apply. [A home now decides the ID](../bugs/concurrent-registry-requests.md).
