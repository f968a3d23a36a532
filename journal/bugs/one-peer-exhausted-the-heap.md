# One operator or anonymous caller ended any node

**Found by** independent testers (models), with mock operators against unchanged processes.

**How it showed.** A gateway exited after 62 headers of 8 MiB error frames, each on a connection that a new routing table had named. Any gateway, ledger node or guarantor exited after about 58 connections that
asked for announcements and read nothing. A watchtower exited after 190 reports of 63 kB that each decoded to 8 MB.

**Cause.** The budgets counted the encoded size of unanswered requests and nothing else. Unsent replies had a limit for each connection but none in sum, clients had no budget, and shares went to connections, of which
an operator may open 1,024.

**Fix.** `RequestBudget` counts for each party, and the transport charges it whatever the method.

| What a party can cause | Bound |
|---|---|
| Unanswered requests | The budget, at what their decoder allocated. The JVM's counter for the thread measures that, so no codec needs an estimate |
| Requests of a connection that has closed | They stay on its account until the event loop has taken them |
| Unsent replies, refusals and pongs | The budget, until the kernel has them. The kernel takes 256 KiB of them. An evicted connection skips the TLS closure, which would hold them for 3 s |
| Partial responses, and requests that a server does not read | A budget for all outgoing connections. The TypeScript SDK has one for each organization, and no longer copies a response once for each chunk |
| Error frames, and frames that answer nothing | Their real size, and one for each request |
| Sockets to the addresses of old routing tables | Closed once idle. The wallet API forgets its counters for them |
| Time of another operator's requests | An eighth of a thread's CPU time (`TimeShare`). The first second is free, because a cold node loads its classes then. Wall time would charge a pause of the process to an honest caller |
| Time of anonymous requests | A queue in which addresses take turns, behind the polls of the sockets |
| Decoded reports at a watchtower | Charged by their leaves. One report decodes to at most 131,072 |

**Rejected.**

- Refusing every request above an equal share: with 60 operators, one that held the budget would shut out each request above 1 MB. A party below its share may add one request of any size.
- Allocating a body as it arrives: it costs copies on the payment path, and the budget already covers the header's claim.
- A limit on time for anonymous callers: terminals are anonymous, and may fill a gateway.

**Cost.** Each frame takes a promise and two uncontended locks more, and a request of 64 bytes or more two reads of the allocation counter. No format changes.

**Not covered.** TLS handshakes and refused frames of anonymous callers take time in proportion to the caller's bandwidth. Work that a handler defers is bounded by that handler's queue, not by `TimeShare`.

**Tests.** `HostilePeerTest`, `RequestBudgetTest`, `TimeShareTest`, `WatchtowerNodeTest`, `hostile-server.test.ts`, and `HostileOperatorSystemTest` on real processes.
