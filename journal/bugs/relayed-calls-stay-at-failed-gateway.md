# Relayed calls stayed at a failed gateway

An independent tester (a model) cut the gateway in use off from the other nodes. TypeScript clients with `gatewayUrls` took no tap from then on.

The relay's own `TIMEOUT` and `UNAVAILABLE` counted against the target node, and all calls used one URL. Each node's calls now move to the next URL after such an error.
Moving all calls was rejected: one dead guarantor would keep rotating them onto the gateway that is cut off.

A client may connect to more URLs. `https-transport.test.ts` shows it.

The same tester paused the gateway in use, which closed a browser terminal for 12 s: hedges and probes all entered the silent URL. Calls to different gateways now
start at different URLs, and one timeout ends all calls at that URL.
