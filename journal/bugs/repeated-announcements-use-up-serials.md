# Repeated announcements used up the serials

An independent tester (a model) repeated `certificate revoke` 66 times during a ledger outage. Afterwards the ledger refused every announcement of that operator,
and a CA reset stopped it.

Each run signed the same content with the next serial, the operator's nodes stored it, and the ledger accepts a gap of 65. An announcement with unchanged content
now keeps its serial, unless the ledger would refuse that as concurrent. Only different changes count toward the gap. `RepeatedCommandTest` shows it.
