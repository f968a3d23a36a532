# The hand-over stopped a group with two connected gateways

**Found by** an independent tester (a model), in four ways. A, B and C are the gateways of one group.

| Fault | Result | Cause |
|---|---|---|
| C pauses, and the link between A and B fails before it resumes | All are ready, and nobody decides | Only a member's own call to its holder ended a promise |
| A cannot call C, B pauses, and later C dies | A and B are ready, and nobody decides | The same |
| C accepts no calls, and A restarts | A never recovers | C's own calls counted as contact, so no hand-over began |
| C cannot recover, and A and B restart in turn | B never recovers | A peer that answered counted as present |

**Fix.**

- `PromiseRelay` carries a cancellation and its release in calls of any direction, also through the third member. Both name the promise by its number, so a note of any age is safe.
- A peer is missing while the calls to it fail, and after a second of recovery. Readiness needs two recovered peers, or the hand-over.
- A member also asks for its release if its holder is missing or bound to the third, and it is in contact with the third. Otherwise the new meaning of missing would keep it bound for no benefit.

## The model

An explicit-state model has one payment ID, two spends, unbounded crashes and one lost disk at a time. Any message may wait for ever, so its safety covers every link failure. It was extended by stale
cancellations, repeated releases and a check of progress.

It has three simplifications that can be switched on: every write is durable at once, a copy is atomic, and a decision is one step. No state has two winners in these runs.

| Simplifications | States |
|---|---|
| All three | 944,443 |
| Durable writes and one-step decisions | 11,160,252 |
| Durable writes and atomic copies | 12,621,120 |

The runs with durable writes alone, and with no simplification, did not end within 7 minutes. The fix changes nothing about `fsync`.

Each of these lets both spends win: the third member answers a cancellation in the holder's place; a member unbinds on a timeout; a release does not name its promise; a relayed cancellation leaves a
promise in flight; a member has two holders.

Progress starts from each of the 16,177 reachable combinations of promises, under each of 76 cases: the 64 sets of directed links, and those that remain with one member down. Two recovered members must
end up deciding if one can call the other, and each is connected to its holder in some direction. The model's timers are abstract: a member knows at once which links work.

| Policy | Cases that stop the group | Cases that omit a hand-over |
|---|---|---|
| 0.5.0 | 41 | 33 |
| The new one without notes | 41 | 0 |
| With notes, but not through the third member | 27 | 0 |
| With notes, but a member cancels only when the third is not missing | 41 | 0 |
| **The new one** | **0** | **0** |

No policy cycles between promise and cancellation.

## A promise that outlasted its hand-over

An independent tester (a model) found this regression of the fix above. B could not call C. C paused, and A and B handed over. When C resumed, A was released, but B still missed C and stayed bound to A.
After A's crash, B and C were ready and connected, and decided nothing. The check of progress had excused that state, because B was no longer connected to its holder.

**Fix.** A member that misses the third keeps asking its holder for a promise in return. If the holder is ready and unbound and refuses, it is in contact with the third, and the member cancels its own promise.
The refusal counts only for the binding during which the request was sent. Only the time of a cancellation changes, and the model's safety covers a cancellation at any time.

An unbound holder alone is no such signal: every hand-over starts in that state, so none would begin while the third can call but accepts no calls.

The model now also requires that no promise remains while all three are ready, and each can call a peer and be called by one. Of those 18 link sets, 17 kept a promise without this rule, and none does with it.
There is still no cycle. The check's recovery step had to take the holder from either peer, as the code does.

**Cost.** No new message. A member that alone cannot call the third can no longer restart from its former holder, just as if there had been no hand-over.

**Tests.** `HandOverRestartTest.gatewayThatAloneMissesTheThirdIsReleasedBeforeItsHolderCrashes`, and `HomeSimulationTest.anyTwoMembersDecideAfterAHandOverHasEnded` with the 18 link sets.

## Two more cases

**A member that only its holder calls.** B can call nobody, and only A calls it. B had no contact with C, so it never asked for its release. A note of C that A relays now counts as contact.
That changes only the time of a cancellation, and no message. In the model, 6 of the 27 link sets in which each member can be called kept a promise without this rule, and none does with it. None has a cycle.

**Ready, but unable to decide.** A member whose holder was dead reported ready, and so did the third. Both are now unready while promises leave them no peer.

**Tests.** `HandOverRestartTest.gatewayThatOnlyItsHolderCallsIsReleasedWhenTheThirdReturns`, `gatewaysAreNotReadyWhileADeadHolderStopsTheirGroup` and `gatewayThatAcceptsNoCallsIsNotReady`.
`anyTwoMembersDecideAfterAHandOverHasEnded` now runs the 27 link sets.

## Open: a gateway that accepts no calls counts as down

Neither peer can call C, so A and B hand over. If A then dies, B stays bound, and the group stops until A runs again. 0.5.0 made no hand-over, so C decided with B, for the clients that could still reach C.
Real processes of both releases show that difference. But A could then never recover, which is the third fault above.

| Option | Why not |
|---|---|
| B unbinds after a timeout, or when C agrees | In the model both spends win: A may be alive, and B may later restart from A alone with an empty disk |
| Hand over only on SIGTERM | A crashed gateway would wait for C's repair. If clients cannot reach C either, as behind a wrong firewall rule, that stops the group for longer than a restart does |
| No hand-over, and A recovers through C's own calls | It would give both. The payment IDs, the acquirer's table and the outbox positions all need a second, pushing protocol. Not built |

C now reports that it is not ready as soon as the hand-over is made, so the fault shows before a second one. **Test.** `HandOverRestartTest.gatewayThatAcceptsNoCallsDecidesWithTheSurvivorOfACrash`, as an expected failure.

## Limits, cost and tests

**What remains.** A member whose holder is dead or cut off from both peers stays bound, because every way to unbind it alone is one of the faults above. A member that restarts still needs its own calls to both peers, or to its holder.

**Cost.** Method 701. A member sends it ten times a second to each peer, but only while a peer is unreachable or bound. A recovery that takes over a second now causes a hand-over between the other two.

**Tests.** Four in `HandOverRestartTest`, one for each fault. `HomeSimulationTest` runs all 63 link sets, and its random faults with directed failures, against its map. `SlipMutationTest` has two more mutants.
