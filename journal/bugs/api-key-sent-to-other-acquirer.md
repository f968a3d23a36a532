# Clients sent an API key to another acquirer

An independent tester (a model) listed two acquirers in `network.json`. Terminals and commands sent the merchant's key to the wrong one, which could then reverse its payments.

A key does not name its acquirer, and clients defaulted to all gateways or to the first group. They now refuse to guess. Putting the name into the key
would not have helped the keys that are already issued.

On such a network the acquirer must be named. `TerminalHostTest` and `terminal.test.ts` show it.
