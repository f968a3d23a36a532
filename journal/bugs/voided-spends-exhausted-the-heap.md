# An outage of the quorum exhausted a primary's heap

**Found by** an independent tester, a model. Taps with eight inputs failed and were reversed. A primary with the least heap, 384 MiB, ran out of memory near 190,000 listed spends, and in some runs at each later start.

## Cause

The list of voided spends was limited to 262,144 entries, and an entry with eight inputs takes three times the heap of one with a single input. Two more ways led past the limit:
each registered acquirer had a list of its own, and each merchant could always add 16 entries.

## Fix

Under rules version 6 an entry counts as 512 bytes and 256 for each input, so a list of single inputs holds as many as before. The registered acquirers share 1.5 lists, and that limit also ends the merchants' minimum.
An acquirer stops at five times the free rest, so one alone leaves a sixth. Acquirers that the issuer has not registered have a budget of their own, so that they take nothing from the others.

The limit decides the outcome of a logged command, so it is a constant, and does not follow the heap.

## Rejected

- Keeping the inputs in the history leaves the index by lock, which has an entry for each input too.
- Packing the inputs saves about 40% (calculated), and bounds neither the acquirers nor the merchants.

## Cost

With eight inputs, the list is full at 78,000 spends. Terminals keep further reversals and repeat them, as they did at the old limit.
Several acquirers that fail together now share 288 MiB, which with the caches is more than the least heap.

## Measurement

One run on four cores of an overloaded machine, with the tester's 220,000 taps and 384 MiB. The list stayed at 78,305 spends and the heap at about 250 MiB, where the old code ran out of memory.
The returns were slow: 159,000 taps were not back after 150 s, and the list was still full six minutes after the quorum's return. The primary used a whole core, settled about 130 returns a second and sealed a batch every 2.7 s.

On five less busy cores, the same code returned all taps in 122 s, which is 1,800 a second, so most of that was the machine. The rest has three causes, by a profile of the primary:

- Its heap stayed two thirds full, because terminals refilled the list. Collections paused it for 30 s.
- Each of the eight inputs needs a new proof, and an insertion out of order into its lock's spent ranges. The prefetch read the whole leaf for each, although only a split needs it.
- A reversal that the list refused sent later taps of its lock through the prefetch for conflicts, for every input.

The prefetch now does neither, and the [window of returns](../decisions/returning-in-bulk.md) counts inputs. That removed those parts of the profile, but one run still took 133 s, with 36 s of pauses. A run before that change, beside other work, took 170 s, and one after it, beside a test suite, 168 s. The tester allowed 150 s.

## Test

`VoidedSpendsTest` fills the list with large spends, with many merchants and with many acquirers, and requires the old limits under the old rules.
