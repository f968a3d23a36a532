# Most failed taps returned late after an outage of the quorum

**Found by** an independent tester, a model, on separate processes. With batches of 1 s, the only guarantor was down while 250,000 taps failed and were reversed. Without any other load, 52 to 73% were not back 15 s after its return.

## Cause

The spends had left the gateways' memory, so all came from the ledger's list. A gateway asked for a page of 512 five times a second, which allows three gateways 7,680 a second, whatever capacity was free.
While the list had due spends, the gateways also returned none from memory, so those aged onto the list too.

## Fix

A gateway asks as often as its rate of returns allows, and spends in memory get what the list leaves of that rate. [Returning in bulk](../decisions/returning-in-bulk.md) has the other changes, what was rejected, and the costs.

## Measurements

The tester's case is meant for eight cores. On five, one run returned all taps in time; it predates the window of inputs and the ledger's separate queue for proofs.
Five later runs shared those cores with a test suite, and 6 to 36% of the taps were late. In the three of them that measured it, the nodes and the driver got 3.1 to 3.2 cores.
The best of the five was of the earlier code, and the other four had 10 to 36% late. So the final code has not passed this case, and a small regression is not ruled out.

## Test

`BulkReturnTest.oneGatewayReturnsTheListOfAnOutageWithinTheDeadline` left 6,548 of 42,000 spends without the fix.

## Still open

Each failed tap needs one vote of k operators. `ReturnDeadlineTest` keeps its expected failure, in which 10,200 taps meet guarantors that can vote at most 9,000 times before the deadline.
A release of a whole range could return adjacent taps of one lock together, which would pass that test with its 200 payers. Among millions of wallets it would gain nothing, so it was not built.
