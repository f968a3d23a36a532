# Pending reversals kept a Node.js process alive

An independent tester (a model) paused the gateways, and a program that had ended ran on for over 45 s. The timers of overlapping reversals and probes were
referenced. Those of background calls no longer are, at no cost; `tls-transport.test.ts` shows it.

With `gatewayUrls`, the sockets of `fetch` did the same, and it gives no access to them. Node.js now uses `node:https` for every relayed call, so that a tap and its reversal
take one route. Settings of `fetch`'s dispatcher no longer apply; those of `https.globalAgent` do. `https-transport.test.ts` shows it.
