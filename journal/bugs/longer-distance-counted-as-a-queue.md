# A longer distance counted as a queue

**Found by** a model, in a run of two lanes that lost a site. The fastest vote round rose from 25 to 65 ms. The gateways widened their batches, refused payments and advised 5 to 35%, with event loops that were 55 to 70% busy.

**Cause.** The latency without queues was the minimum of the last 30 to 60 s. And once the rule had held one payment back, it applied to all, although some rounds were still prompt.

**Fix.** A queue that nothing limits grows or drains. So the minimum of the last 0.7 to 1.4 s becomes the floor while there is no advice, if it is at most a third of the taps' timeout. A round within 13% of the timeout above the floor lifts the rule for a third of it.
Fixed times of 100 and 40 ms cost taps with a timeout of 150 ms half of their goodput, so all three are shares.

**Cost.** An overload that grows slowly can raise the floor to 100 ms, and the advice then steers to a longer queue.

**Effect.** In a simulation of such a step, with one seed, the median fell from 198 to 186 ms and the success rose from about 0.98 to 0.99. The next real run was limited by its network, and shows nothing either way.

**Test.** `CommitteeLoadTest`.
