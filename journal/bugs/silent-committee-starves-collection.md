# One silent committee made gates lose the other committee's deferred taps

**Found by** an independent tester (a model).

**How it showed.** With one of two committees silent, the gateways collected about 3 taps a second of the other. At the end of a consent of 120 s, 181 to 291 of its 600 taps were lost.

**Cause.** A gateway had one window and one queue. Each timeout counted as overload and shrank the window to 1, which a silent tap then occupied for 2 s. The terminals also shrank their requests to 8 taps.

**Fix.** Each committee and home has its own queue and window, and the queues take turns. A timeout shrinks a window only if nothing else was answered meanwhile, and not below 8. A tap that is overdue while others are answered
leaves the window, which covers taps whose own votes are split. Terminals shrink their requests only for `overloaded` or a failed call.

**Tried and failed.** A queue that refused at once after a timeout, and submitted one random tap as a probe. Requests were faster, but one cheater's tap that always timed out had every honest tap of that queue refused.

**A second case,** from another tester (a model): the search for the cause of a conflict waited 10 s for a silent ledger partition. That equals a terminal's timeout, so the answers for all taps of the request were lost, and it stayed first in the queue.
The gateway now answers `pending` for that tap after 4 s, and continues the search.

**Cost.** A request with a silent tap still takes 2 to 5 s, so a gate sends at most 128 taps in that time, or 32 in TypeScript. In a congestion each queue keeps one tap in progress, and no longer the whole gateway.

**Tests.** `DeferredCollectionTest`, `OfflineTerminalTest`.
