# An operator's addresses, CA and revocations

## Problem

`network.json` or the registration fixed an operator's addresses and CA for ever. After it had replaced its four first nodes, restarted gateways
could not find it. A removed node's certificate opened the internal methods for ten years.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A ledger operation | It needs a log format and a rules version, and a revocation would wait for a batch and fail while the ledger is down |
| A record that the voting key signs | Every node holds that key, so a removed node could undo its revocation |
| A record that the issuer signs | The issuer could add a CA that the operator's own nodes trust, make them equivocate, and forfeit the bond |
| Internal methods only for the nodes in the shard map | The ledger and the gateways would still trust the removed node, and addresses stay fixed |
| A record with a serial, signed by the voting key and submitted with the administrator's certificate or the issuer's key | Chosen. It is replicated like the access policy, beside the log. No node, stolen CA or issuer can change it alone |

A request on a connection with a certificate costs one more map lookup. Terminals' connections have none. When a certificate or CA changes, a
client opens new connections and lets the old ones finish their calls, because a failed replication call would stop the shard's votes.

Nodes get new keys from the administration machine, which generated their first ones too. Restarting them instead would cost four failovers and four warm-ups.

## Under load

One run each, on eight cores that other builds also used (load average 35 to 74 on 32), so the latencies say little. A 2-of-3 committee with four nodes
for each operator took 500 taps a second from 200 terminals, with conflict probes, through `bench --cluster`.

| Commands | Attempted | Accepted | Within 300 ms | Violations |
|---|---|---|---|---|
| `certificate renew` for an operator, the acquirer and the ledger (6 to 7 s each), `replace-ca` (17 s), `node replace all` (36 s) | 59,973 | 59,973 | 99.6% | 0 |
| `certificate revoke` of a running node (8 s), `node replace` (16 s) | 29,970 | 29,970 | 100% | 0 |

## Trial from the release archive

The guide's steps were run with the unpacked archive and with node directories copied elsewhere, all on loopback. By accident the ledger was down at first.

| Found | Change |
|---|---|
| Each ledger command was silent for 30 s, then printed only a socket error | A notice after 5 s, and the error says what to check |
| A restored older backup started a second CA replacement, which withdrew the first one's new CA | Announcing refuses a directory that lacks the newest CA or a node. `node recover` adds a missing node |
| The nodes ignored `reset-ca`: they held serials that the ledger never stored, and a new CA cannot ask them | A reset skips a million serials |
| A refused `tls.pem` was logged every second, and every rejected certificate read "General OpenSslEngine problem" | One warning, and the cause |
| In the load run: after `node replace all`, commands without `--operator` addressed the next operator | The order of operators is stable |
| By reading: recovery from a total loss named only an operator's first nodes | `init --after-total-loss --nodes` |

## Limits

- After `reset-ca`, one node took 8 s to learn the new CA. Probably each of the four ledger nodes closed one poll's connection, because the certificate's validity had changed.
- The addresses and CA keys of the ledger, acquirers and watchtowers stay fixed in `network.json`, and their certificates cannot be revoked.
- The voting key cannot be rotated.
- The systemd unit and more than one machine were not tried.
