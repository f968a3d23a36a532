# Reversals from before the marks

## Problem

Release 0.1.0 wrote no reversal marks. On its stored data, a reversed payment got its votes again and was accepted, whether or not a guarantor had seen it. Its claims were accepted too: the migration gives each of them priority, which a gateway read as proof that a gateway had accepted the payment.

## Options

| Option | Why not |
|---|---|
| Ask the ledger about each payment from an old lock | The ledger is on the payment path for up to two lock lifetimes |
| Guarantors coalesce all settled records at the upgrade | It misses a voided spend that never settled, and takes time during which they vote |
| Mark the spends from the ledger's list | A mark needs the owner's signature, which the ledger lacks for a voided spend |
| Each gateway reads the exports | It downloads every spend of two lock lifetimes |
| **The ledger lists the IDs, and each gateway stores them once** | Chosen. 8 B on disk for each reversal |

The list ends at rules version 3, not 2: the ledger may have switched to version 2 while gateways or guarantors still ran 0.1.0.

A gateway accepts nothing until it has the list. A new disk must not need the ledger, so peers serve it too. A network that began under version 2 learns from the policy that the list is empty, which needs no upgraded ledger.
The scan reads one small record for each certificate bundle. Its duration on a large history is not measured.

A claim of version 1 is recognized by its missing reserve. Whether a gateway accepted it is not stored, so its retry is refused.
