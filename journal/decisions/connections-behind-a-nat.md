# Connections behind a NAT, and host names

## The problem

A terminal behind a NAT with a 240 s timeout lost its connections while it waited for a customer. Afterward a Java terminal accepted 1 of
12 taps and a TypeScript terminal 3 of 12. `SO_KEEPALIVE` was set, but Linux sends its first probe after two hours. A dead connection was
replaced only 4 s after a call had timed out.

There are two conditions. A NAT that times out can be kept from doing so. A NAT that restarts cannot, and then all three of a terminal's
connections are dead at once, so the hedge to a second gateway does not help.

## Keeping the entry

| Option | Result |
|---|---|
| Ping frames on a timer | Covers neither HTTP nor old clients. With 14,000 terminals and 15 s, each gateway would decrypt and answer 930 frames a second |
| TCP keepalive after 15 s, at both ends | Chosen. Only the kernels work, and only on idle connections. The server's probes cover every client |

## Replacing a dead connection

These options were weighed on paper; only the last was built.

| Option | Objection |
|---|---|
| Ping before the first request after a pause | Adds a round trip to every tap of a quiet shop |
| Fail the call early, and let the caller try the next gateway | That connection is dead too. Three resets refuse the tap |
| Send every unanswered request again | Handlers tolerate duplicates, but callers do not: a wallet takes the refusal of its only attempt as final, while the first copy may have been accepted |
| Open a second connection after 60 ms of silence, and send only repeatable requests again | Chosen |

The danger is a false alarm: during a pause of a gateway, thousands of terminals would start handshakes. Java reads `TCP_INFO`, and a paused
server's kernel still acknowledges. Node.js has no such call, so both SDKs also wait 30 s after a replacement that was not needed. That bounds
14,000 terminals to 470 handshakes a second at each gateway. The first stage waits 45 ms because Linux delays an acknowledgment by 40 ms.

A proxy in user space acknowledges what it drops, so it cannot stand for a NAT in the Java test. The test sets `IP_MINTTL` to 255 on the
proxy's socket, and the kernel then drops the client's packets silently, without root.

## Host names

Lookups ran in one serial queue for each organization, which was meant to confine an operator's slow names. But all gateways are one
organization. Each name now has its own thread. Netty's asynchronous resolver was not used, because it bypasses `nsswitch.conf`. Netty does not
try several addresses either, so `Connector` does that.

Node.js runs two `getaddrinfo` calls at a time, so a lost site with two names blocks every other lookup. The SDK shares one call for each name,
and asks the name servers through c-ares when the system takes more than 100 ms. A name that only `/etc/hosts` knows still waits in that case.

With independent lookups `connect()` still waited 10 s for the probe of the silent gateway. It now waits 2 s beyond the first ready one.

## Slow readers of a report

A response had 120 s between two completed writes. Linux completes a write only when a third of a send buffer of up to 4 MiB has drained, so a
client that read 6 kB/s was cut off after 30,070 of 50,000 rows. Measuring acknowledged bytes would only move the limit, since the client's
kernel also opens its window in large steps. The timeout only protected the 32 query slots. So a stream now has no timeout, and one without
progress for 120 s is aborted only when another query needs its slot. `TCP_NOTSENT_LOWAT` makes the progress visible sooner.

## Results

With the NAT's timeout at 240 s, both terminals accept 24 of 24 taps after 250 idle seconds. With a timeout of 3 s, which defeats the
keepalive, they also accept 24 of 24, whether the NAT drops or resets. With every connection of a two-group network forgotten after 2 s, also
those between servers, a Java terminal's taps at intervals of 5 s succeed in 8 of 8 cases for either behavior.

## A replacement that was discarded for good

On a busy machine, a call in `IdleConnectionTest` once waited for its whole timeout. The cause was read, not reproduced. The test's NAT drops only the client's packets, so the server retransmits its last
reply, and the kernel counts each copy as an acknowledgment. If one arrives during the replacement's handshake, the old socket looks alive, the new one is discarded, and replacements pause for 30 s.
Now only input or a complete acknowledgment starts that pause.
