# A wallet in a browser

## Problem

The TypeScript wallet needed TLS sockets, LevelDB and a key file, so it ran on no phone. Most of the ledger's answers were unsigned, so a server in between could have invented a balance or a committee.

## Decisions

| Question | Chosen | Rejected, without being built |
|---|---|---|
| The API | One endpoint that relays any external method | An endpoint for each question: the wallet's logic would exist twice, and each new method would need HTTP work. WebSocket: Node.js 20 has no client without a flag |
| Verification | The node signs each relayed call with its answer | Merkle proofs: balances, spent ranges and the registry have none |
| Privacy | The relay has its own anonymous connections | The gateway's connections: their certificate would lend every caller an acquirer's rights |
| The key | A seed is shown once as a recovery code, then imported as a non-extractable key | A generated non-extractable key: a lost phone would lose the money |
| One writer | A Web Lock, which the browser releases with the tab | A lease in storage: a frozen tab and its successor could both sign |
| Return balances | Opened by the first `watch` | Opened by `synchronize`: programs of 0.2.0 wait for returns in the account |
| The demo's pages | Built with npm when the demo starts | A committed bundle, or Node.js in every Maven build |

A payment by QR code takes longer than the release delay of 7 s, so the wallet page uses 60 s. The relay's throughput was not measured, and only Chromium was tested.
