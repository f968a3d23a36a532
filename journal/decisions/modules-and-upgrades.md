# Module boundaries and rolling upgrades

## Problem

Every server had the dishonest guarantor, the faulty disk and the checker on its class path, and depended on the module that holds the wallet.
Nothing tested a mix of releases, although 60 operators cannot upgrade at once.

## Learning what a peer supports

| Option | Result |
|---|---|
| A version or feature list in a handshake | Not built. Released nodes have no handshake, so its absence would be the signal anyway, and a reconnect to a rolled-back node must repeat it |
| New optional fields in existing messages | Impossible: released decoders reject trailing bytes, unknown enum values and unknown keys of `network.json` |
| New methods, and a fallback on `UNKNOWN_METHOD` | Chosen for 0.2.0, and [removed in 0.3.0](no-fallbacks.md). The released transport already answers that without running a handler. `MethodSupport` remembers the answer for 2 s |

A fallback is enough where one peer decides. The ledger's rules need all partitions to switch in one batch, so they have a logged height
([ledger-rules-version.md](ledger-rules-version.md)).

The tests build the release from git instead of imitating it. That found one break which every mock had missed: gateways began to refuse a merchant
until the batch of its registration had ended, and the released `wallet pay` registers and pays at once. The first remedy, registering the sample merchant
in advance and waiting in the CLI, fixed only our own commands. The ledger now shows a key from its receipt on.

The first version of the upgrade test kept its terminal paying between benchmark runs. Each run's drain then waited its full 3 minutes for the ledger to
become idle. The terminal now stops for each drain.

## Class paths

`bench` and `check` are a module with its own main class, and their four jars lie in `lib/bench`. The launcher adds that directory for those two commands
only. Loading them by reflection from one main class would have kept them in `--help`, but hidden the dependency from the compiler.

## The Ed25519 module

The arithmetic used the protocol's `Hash` for every 32-byte value. A type of its own would copy six values per signature, so the module declares an
interface of four words, which `Hash` implements. Signing and single verification stay in `protocol`: they are library calls.

## Package cycles

Most cycles were a configuration class or a helper in a module's root package, and ended by moving it. Two remain as named exceptions, because released
programs import the classes: `client.Invoice`, which `Tap` returns, and `crypto.NetworkId`, which `Codec.decode` takes. A marker interface with a cast would
have satisfied the rule for the second and lost the type check.
