# Web console

## Problem

The console must show the whole cluster once a second, add nothing to the payment path, and cost nothing in a run that
does not open it. No node has a view of the whole network, by design.

## Decisions

Only the chosen options were built; the others were rejected on paper.

| Question | Chosen | Rejected |
|---|---|---|
| Where it runs | A separate process that reads existing endpoints | Inside a node: that node would hold every operator's credentials |
| When it polls | When a page asks, shared by all pages | Always: the plots would have history on opening, but every cluster would pay for it |
| A payment's path | The ledger's batch export, which has the voter mask | A trace in the gateway: it would give per-vote times, but adds work to each payment |
| Credential | A bearer token, passed in the URL fragment | A cookie: browsers share it between all ports of a host |
| Settlement lag | Time since the console saw the seal | Wall time minus batch time: ledger time lags after any outage and catches up at only 5%, so the plot would show old outages |

## Cost

CPU time of the 28 running nodes of the demo at 20 payments a second, in alternating 10 s periods, on a shared 32-core
machine with a load average of 15 to 25:

| Round | No requests | One snapshot a second |
|---|---|---|
| 1 | 11.97 s | 11.45 s |
| 2 | 9.62 s | 9.50 s |
| 3 | 9.51 s | 11.89 s |

The difference is within the variation between rounds. It was not measured at peak load.

## What the screenshots found

- Controllers report operations without times, and a node's start counts as a failover. Sorted by position, the user's
  split was lost among the start-up failovers. The page now sorts by when it first saw each one.
- The first version of that treated only the first snapshot as history. On a cold start no controller answers within
  the first 500 ms, so old operations got the current time. The rule is now per operator.

## A verdict and a timeline

One dead node and a dead network had the same amber, and a failure between two visits left no trace. So the decision on polling is reversed:
the console now asks every 2 s without a page, but only for readiness, gateway metrics and ledger status. It asks a controller only while its operator
is unhealthy. The cost of that was not measured again.

| Fault | Cause | Change |
|---|---|---|
| False alarms at the first load | No controller answers in the first 500 ms | The readiness of an operator's nodes decides until one does |
| One double spend counted twice | Counters count refusals, and one spend can be refused several times | Gateways list 24-bit fingerprints of the coins, and the console counts distinct ones |
| A stale "Confirmed" | The page kept the last successful answer | It reads the payment every second, and shows only the newest answer or "Unknown" |
| Old payments not found | A search of the newest batches | The [payment index](back-office.md) |
| Focus lost at each batch | Elements were replaced | They are updated in place |

The browser test checks the layout for 60 operators with a real snapshot whose operators are repeated, not with 60 running ones.
