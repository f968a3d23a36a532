# A watchtower compared each statement with all others

**Found by** profiles at 36-of-60. With stuck releases in one lane, statements took 52% of a watchtower's event loop. In the [fourth full run](../measurements/where-the-time-goes.md#run-4), one
watchtower's loop went from 37% to 62% busy, and its workers from 12% to 41% of a core, as releases increased while it got the same 60,000 spends a second.

**Cause.** Statements and votes of a lock shared one interval tree. Each of a release's 60 statements visited the entries of all 60, to find its own earlier copy and the few votes among them.
Each further attempt at the release reported the same statements, and the watchtower verified them again before it noticed that.

**Fix.** Statements have a tree of their own, which only votes search. A salted fingerprint of the operator, the lock and the entry finds a repetition in constant time, before the signature check.
Only verified statements leave a fingerprint, so a forged copy cannot hide the real one.

| For a release with 60 statements of one entry, counted | Before | After |
|---|---|---|
| Entries of statements that the first attempt visits | 1,770 | 0 |
| The same for each further attempt | 3,600 | 0 |
| Signatures that each further attempt verifies | 60 | 0 |

**Tried and not kept.** A fifth of the loop looks up each input in every generation's table of keys. Reading those entries for a whole report first, so that the cache misses overlap, made a spend cost
658 ns instead of 498 in a loop of 6 million spends (one run, alternating by report).

**Tests.** `VoteIndexTest`, and `WatchtowerNodeTest` for the repetition.
