# A pause stopped all queries of a ledger primary

**Found** in the samples of a run with two lanes at 36-of-60, by a model. A site was paused for 60 s. Afterwards its ledger primary settled 43,000 certificates a second, but voided 2,400 taps and returned 600.
An earlier run with the same fault had 12,600 and 14,200. In a profile of 30 s, none of the event loop's 1,113 samples was in a query.

## Cause

`QueryBudget` charges each step its elapsed time. If the pause begins inside a step, the budget goes into debt by the whole pause, and no query runs until that is repaid: once more the pause, or three times while settlement is late.
Every return needs a query for its proof, and a batch of reversals waited for the amounts of its refunded taps. The link from the pause to the profile is inferred; the unit test shows the mechanism.

The event loop had the opposite mistake. It gives background slices a quarter of the time for which they were delayed, so a resumed guarantor with such work could run it for a quarter of the pause before any request. That was only read.

## Fix

A step is charged at most 100 ms, and the event loop compensates a delay of at most 100 ms. `BacklogPacer` and the pages of a shard copy also use elapsed time, and were already bounded.

Thread CPU time would ignore pauses, but also the time that a starved host withholds, which the share has to include.

**Cost.** A query whose step really takes longer than 100 ms gets more than its share.

## Tests

`QuerySchedulerTest.pauseInsideAStepDelaysNoLaterQuery` and `ProductionEnvironmentTest.shouldNotMakeUpForAPauseWithBackgroundSlices` fail without the fix.
