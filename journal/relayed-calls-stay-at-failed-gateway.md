# Relayed calls stayed at a failed gateway

An independent tester (a model) cut the gateway in use off from the other nodes. TypeScript clients with `gatewayUrls` took no tap from then on.

The relay's own `TIMEOUT` and `UNAVAILABLE` counted against the target node, and all calls used one URL. Each node's calls now move to the next URL after such an error.
Moving all calls was rejected: one dead guarantor would keep rotating them onto the gateway that is cut off.

A client may connect to more URLs. `https-transport.test.ts` shows it.
