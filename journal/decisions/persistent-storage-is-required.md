# A browser's terminal requires persistent storage

**Problem.** The SDK called `navigator.storage.persist()` and ignored the answer. A browser could [evict](../bugs/browser-evicts-stores.md) an undecided tap, whose shopper then stayed charged, and a key whose code nobody had kept.

| Option | Result |
|---|---|
| Copy more into `localStorage` | It is written late, so an outdated copy of an undecided tap would reverse an accepted one. A key there could be exported by any script |
| Fail `Terminal.open` | The store's pending reversals would never finish |
| An option that accepts the risk | The demo would set it, and integrators would copy the demo |
| **Open, reverse, and refuse taps** | Chosen. `submit` asks again before each intent, because the user can revoke the grant |

The earlier entry rejected this because it "would refuse every new Chromium profile". It does, but one click ends that: Chromium 156 granted persistent storage to a new profile whose only
setting allowed the site's notifications, and denied it to an empty profile. The till's button asks for that permission. The test writes the setting into the profile, because a headless browser cannot answer the question.

A wallet has a second copy of its key in the recovery code, so `restore` needs no persistent storage and `create` does. The wallet page has the user type the code in if the storage is not persistent.
A `signer`'s key is not in the store, so `create` accepts one.

**Cost.** One query of the browser for each tap. A page that called `Wallet.create` or opened a terminal without the grant stops working until it asks for it.

**Tests.** `page-messages-test.js`, `terminal.test.ts`, `wallet-lifecycle.test.ts`.
