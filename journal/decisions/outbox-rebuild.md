# Rebuilding outbox copies

## Problem

An outbox record had two copies and nothing restored a lost one. Voiding a tap during an outage of three operators, and then
replacing the gateways' disks one at a time, lost the completion, and the money did not return.

## Options

| Option | Why not |
|---|---|
| Append each record again on takeover | The restarted creator and the peer both take over, so the entries double with each restart during an outage |
| The creator tracks the holder of each copy, and sends it again | Does not cover records whose creator lost its disk. The new gateway cannot tell when it is complete |
| Always write three copies | Half more traffic on the payment path, and three replacements still lose the record |
| **A starting gateway pulls what it lacks** | Chosen |

The copy keeps the record's ID, so a group holds at most three. The puller knows when it has finished, which gives readiness a
meaning: the next disk may go. The cost is a third copy of the records that are unfinished at a start, and one ordered index.

A marker that `initialize` writes tells a new disk from a used one. The opposite marker ("complete") would have made an upgraded
data directory look new, and kept it from becoming ready while a peer is down.

## Releases

Any receipt used to release an entry, even `unknown_lock` from a lagging partition. Now an exhaustive switch names the final
outcomes, and the whole bundle is submitted again otherwise. An entry that never gets a final decision retains the log behind it,
until the outbox is full. That is preferred to dropping an accepted payment, and a counter shows it.
