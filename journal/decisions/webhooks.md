# Webhooks

## The problem

A shop had to poll its feed, and an acquirer one feed for each merchant. Webhooks must not cost payments anything, a dead endpoint must delay nobody, and a merchant's URL must not reach the acquirer's network.

## Choices

**The ledger is the queue.** A webhook is a URL and a feed cursor. No gateway stores an event for it, so a backlog has no limit and a failing webhook keeps one message in memory.
A durable queue for each webhook would have repeated the outbox's problems with replication and full disks. The cursor is an entry of the [acquirer's table](acquirer-api.md), written every 2 s without waiting for a peer.
Any stored cursor is true, so losing one only repeats events.

**One reader for all merchants' webhooks.** A merchant's feed makes the ledger decode every block that has one of its events. With 1,000 webhooks that poll, the ledger would decode most blocks many times.
So one reader follows the acquirer's feed, filtered to the merchants that have a webhook, and never waits for an endpoint. A webhook whose queue is full is left behind, and reads its own feed until it has caught up.
In `WebhookDispatcherTest`, with one dead and one slow endpoint among four, 20 minutes take fewer than 10 such reads.

For the same reason one gateway delivers all merchants' webhooks: each further gateway would make the ledger decode everything once more. That gateway is the first running one in a fixed order, by the status that gateways already poll.
There is no lease, because two senders only cause repetitions.

**Several events in a message.** With one event for each request and one request at a time, an endpoint 100 ms away would get 10 events a second. Parallel requests would lose the order of a payment's events.
The default of 50 events keeps a message near the 20 kB that the specification recommends. A message's ID is a hash of its body. After a takeover the events can be cut into other messages, so receivers deduplicate by `event_id`.

**The secret is derived** from the token secret, the webhook's ID and its URL, so the table holds no secret and a repeated creation returns the same one.

**The guard is the HTTP client's resolver.** Apache HttpClient asks it for every connection, also for a literal address, and connects to exactly what it returns. A check at creation alone would be defeated by a name that later changes its address.
The JDK's client has no such hook. Redirects are failures, as the specification says. Name lookups run on platform threads, because a slow one would block a virtual thread's carrier.

A status 410 does not disable a webhook, although the specification suggests it. A misconfigured proxy would then end deliveries silently, while a retry every five minutes costs nothing.

## Checks and measurements

The signature matches the reference libraries' test vector, and the system test's receiver verifies every message with the Java reference library. The guard is tested with a fake resolver against the test's own listener.

In two runs of `AcquirerBenchmark`, 153,600 payments to 1,000 merchants with a webhook each were loaded at full speed on six cores. The last event arrived 3.8 and 5.0 s after the last payment.
One webhook of the acquirer carried 139,000 events a second with messages of 10,000 events, in a single run.

## What stands in the way

- The merchants' webhooks together are limited by one gateway. Their sustained rate was not measured, and 120,000 events a second are not promised for them. Spreading them needs a ledger read that several gateways can share.
- A delivering gateway that runs, but reaches neither the ledger nor the internet, keeps its webhooks.
