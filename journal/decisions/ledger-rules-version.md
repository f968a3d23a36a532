# Changing the ledger's rules under signed batches

## Problem

Partial payment, reserves and bond payers change what a batch contains. A primary rebuilds its state by replaying its log and halts if a summary differs from the
sealed one, so old commands must keep their old effect. Partitions exchange credits, and one of the first release halts on a tag that it does not know.

## Options

| Option | Why not |
|---|---|
| A setting that names the height | Two files that disagree make one partition send credits that another cannot read |
| An operation of the issuer | Somebody must know that every primary is upgraded, and the faults stay open until they remember |
| Carry the version in the call that closes a batch | A coordinator that crashes after some partitions have closed does not know what it asked for |
| **Partition 0 probes, logs the height, then announces it** | Chosen |

The height is two above the batch that is about to close. One above is not enough: after a restart of the coordinator, some partitions may already have opened that batch.
No batch closes until every partition has logged the height. Until then nothing new is logged, not even the mark of a gateway's bundle, so a rollback stays possible.
Mirrors store opaque records and need no upgrade.

The reversal window and the grace period are logged too. Both default to multiples of the accept margin, which the genesis command does not cover, so a replay must not read them from `network.json`.

## State that the first release did not keep

Its snapshot has no bond payers and no link from a debt or a bond's payment back to the spend. Discarding the snapshot would recover them only by replaying the whole log, and
tracking them during replay would make a replayed node differ from a restored one. So the first batch of version 2 derives them from the export blocks in the history file, which both kinds of node have,
and sends them as ordinary credits. The scan skips batches without bonds unless the partition has evidence. Its duration on a large history is not measured.

Skipping every batch in which the bond total did not change would be faster, but misses a posting and a release of equal amounts in one batch.

Reversal keys that were replaced under version 1 are not recovered: they are only in the credit pages of the log.

## No new outcomes

Released decoders reject unknown outcomes, and a receipt signs its outcomes, so a new one would need a second submission method. A partly paid spend is `claimed`, and new queries give the amounts.
The export does gain tags, because the batch hash covers them. A checker of the first release cannot audit batches of version 2.
