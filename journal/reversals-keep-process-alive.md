# Pending reversals kept a Node.js process alive

An independent tester (a model) paused the gateways, and a program that had ended ran on for over 45 s. The timers of overlapping reversals and probes were
referenced. Those of background calls no longer are, at no cost; `tls-transport.test.ts` shows it. `fetch` has no such option, so a client with `gatewayUrls` needs `close`.
