# Revoking a reversal key

## Problem

A replaced reversal key keeps the authority to reverse what its gateways may have accepted, so that a merchant cannot make a shopper pay for a failed tap. That left no remedy for a stolen key.

## Options

| Option | Drawback |
|---|---|
| The merchant revokes the key | The merchant can again block a reversal |
| The authority expires | A terminal's late reversal is refused, and the thief keeps the key until then |
| The issuer revokes the key | It needs a third party during an incident |
| The key revokes itself | The thief can do so too, and stop the acquirer's gateways; a key that is lost as well as stolen cannot be revoked |

## Decision

The key revokes itself. A thief that does so only ends its own authority, and the acquirer has to change keys anyway. The revocation travels as an existing registration entry, so readers of the export need no new entry type.
The key is only added to a set that every lookup consults, so a revocation takes constant time for any number of merchants.
