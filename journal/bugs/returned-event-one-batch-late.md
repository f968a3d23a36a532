# A `returned` event was in a later batch than its release

## Problem

The independent history check found three `returned` events whose batch was one later than the release in the export. Balances were right.

The event comes from a second command, `RecordReturns`, which follows the release or the reversal. There were three ways for a batch to close between the two:

| Cause | Shown by `VoidedSpendListTest` |
|---|---|
| The check read the tap from disk, and the end of the batch did not wait for that read | Three of three seeds with a slow disk failed |
| The primary crashed after the first record was mirrored, and the sender repeated its submission in the next batch | The three seeds that also cut the power failed, but they do not isolate this cause |
| A release examined 1,024 taps of its lock, and the others got their events when a gateway took them | 1,025 and 1,500 taps failed |

## Options

| Option | Result |
|---|---|
| Write the event in the release's own item | Needs a new rule. An item must read everything before its first change, so every submission would wait for those reads, and one release could have to read 262,000 taps |
| Give the event the release's height, in whichever batch it is | The feed's positions would no longer ascend |
| Keep the pending checks in the state, and close a batch only when they are done | Chosen |

`ReturnChecks` is filled by the logged commands, so a replay restores it. A snapshot follows the end of a batch, when it is empty, so no format changes. The end of a batch holds the submission queue until the checks are done;
otherwise a stream of releases could delay it for ever. A lock with more than 1,024 listed taps is scanned once in each batch that releases its coins.

A reversal whose first input is untouched now needs no check at all. Before, every reversal looked up its locks once more.

## What remains

- If neither node can read a tap's history, the batch closes without its event, and the sender's repetition adds it. Waiting would let anyone stop the ledger with the release of an archived lock.
- A gateway of 0.4.0 sends reversals without the owner's signature, and the log does not say who sent them. If such a reversal follows the release of its coins and the primary crashes between the two records, the event comes with the repetition.
