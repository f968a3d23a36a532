# The console missed an operator's state after a CA replacement

An independent tester (a model) replaced an operator's CA and closed its shards. A console that was already running said Healthy.

It kept one administrator's client for each operator, with the certificates of its first query. It now opens a new client after a failed query. `ConsoleTest` shows it.
