# An operator whose members diverged states nothing about those coins

**Shown by** `DivergentReleaseTest`, as an expected failure. The bug is open.

**Cause.** After failed writes, one member of a shard can hold a spend where another holds a release. Their union is an interval, which denies no spend. If only k operators answer and this is one of them, the failed tap's coins wait until another answers, or for the fallback time.

These fixes were examined, and none was built:

| Union keeps | Why not |
|---|---|
| The release | A restored disk can hold a release that was never acknowledged, while the others have since voted for the spend. The statement would deny that vote and convict the operator |
| The spend | By symmetry, the operator would vote for a spend that it has denied |
| The spend, with a reversal mark | It is safe for the operator, but it answers `reversed` for a payment that nobody reversed, and nodes of 0.2.0 cannot copy a marked record |

A fix needs a third state of a record, which names its spend and gets no vote, in the log and copy formats.
