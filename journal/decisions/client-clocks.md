# Client clocks

## Problem

The TypeScript wallet compared wall times. A tap that was abandoned while the clock ran 10 days ahead stayed unrecovered for 10 days, and a clock
30 days ahead made every lock look expired and deleted the terminal's outcomes. The Java wallet used ledger time, but took a step
back as no elapsed time, so a live tap was overdue at once. It also derived the fallback time of a sent lock from its wall clock.

## Options for the time of an offline signature

| Option | Result |
|---|---|
| The ledger time of the next synchronization | Needs no clock, but every recovery needs two synchronizations a recovery delay apart. One `wallet sync` would no longer return an old tap |
| The last ledger time plus monotonic time | Too early after a suspend, and unknown after a restart |
| The last ledger time plus the larger of monotonic and wall time, lowered at the next synchronization | Chosen. After a restart with a clock behind the stored reading, the first option applies |

One dependence remains. After a restart, a clock that is behind by less than the time since the stored reading is not detected, and
the wallet may begin to recover a tap early. It still asks the operators first, so this affects only a tap that has not reached them.

## The terminal

A terminal never reads the ledger. Its outcomes age by the time for which its store has been open, which each intent's commit
saves. An upgraded store starts at the time of its oldest outcome, so it deletes nothing early.
