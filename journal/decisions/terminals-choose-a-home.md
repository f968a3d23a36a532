# Terminals choose the home of a payment ID

## Problem

One gateway group decides each payment ID, and a hash selects it. With random IDs, a group without a majority fails its share of every
terminal's taps, and most IDs of a wide network have a home that is far from the terminal.

## Options

| Option | Result |
|---|---|
| Put the group's number into the ID | Changes the format, and HTTP terminals would have to follow. Not built |
| Draw IDs until the home fits | Costs `groups / fitting groups` hashes for each invoice, and none if every group fits. Chosen |

A terminal knows the health only of the three gateways that it keeps, so their groups are the ones that fit.

Most IDs of a single terminal are not random. They are the eight successors of a seed, which prove that an earlier tap was accepted.
Skipping those that do not fit leaves none with probability (1 - 1/G)^8 for one fitting group of G: 4% at 3 groups and 50% at 12. Each such
tap would cost a note on the ledger. More successors would multiply the lookups after a restart, and change what older logs mean. So the seed
itself is drawn until its first successor fits. In `PaymentIdChoiceTest`, 100 taps with one fitting group of 12 send one note.

A terminal forgets failed gateways after a minute without taps. If it forgot failed homes too, each customer of a quiet shop would meet a
dead group with probability 1/3. A payment can go to another gateway, but not to another home. So a home is used again only once its gateway has answered.

## Not solved

A group that fails while a terminal is idle can still fail that terminal's next tap.
