# The ledger decides which spend pays a request ID

## Problem

Two copies of a wallet could both pay one request ID. [Two](../bugs/wallet-copy-repeats-transfer.md) [fixes](wallet-reads-transfers-after-opening.md) had each added a read before the transfer, and the guarantees
listed two remaining cases: both copies are open during an outage of the ledger, or the first transfer is unsettled and its committee has no quorum.

Reading the code showed that the list was too short. A read followed by a write is not atomic, so two open copies also paid twice **with every node healthy** if they sent at the same moment, or if the
first transfer was unsettled and the second copy had been opened before it. The guarantors stop the second spend only if it shares a coin, and one abandoned tap in either copy makes the coins differ.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| More reads, and require their answers | Leaves the simultaneous case, and a dead committee stops the wallet's other locks |
| The gateways' payment ID homes decide transfers too | A wallet uses any acquirer and trusts no gateway. A home forgets after 15 minutes, while a certificate may wait for a day. The loser already has votes, so its coins wait for the fallback time |
| The guarantors sign once for each owner and payment ID | Two committees share no state, and a guarantor's state would grow with transfers |
| The ledger refuses to settle a second transfer of an ID | Breaks P3: a certificate would not be safe to accept |
| All transfers share a "next coin" | Safe only if transfers are serial, wait 7 s after an abandoned tap, and use one lock that all copies know |
| A lease for one sending copy | A spend has no expiry, so one that was signed under the lease can be certified after it. A restart after a crash would also wait for the lease |
| Each opening moves all coins to new locks, which fences the other copies | Safe, but each command is an opening. It fails the other device's taps, and a dead committee stops it |
| **The ledger keeps the first spend of each owner and payment ID** | Chosen |

The wallet stores its spend, registers it, and only then reveals its signature. A loser is given up like a transfer that got `conflict`, so no stored format changes. It is submitted again only after a
successful registration, or a later outage would let it through.

The ledger stores the whole spend, not its ID. The winner's device may be lost, and the loser needs the coins to have them released and to learn that the request has failed. It then reports the failure
instead of paying: the original would report the same, and its caller may already have paid under a new ID.

**Wrong guess:** that a merchant's note would do. An owner could then forge the notes that gateways parse. And a wallet that has only received locks has no account, so its operations would take the budget of
1 KB/s for keys without money. The operation therefore carries the proof of a lock.

For transfers that were sent without the ledger, each `send` now also asks the guarantors for its offsets. That closes the common form of the outage: one copy sends, and the other repeats the ID afterwards.

## A repetition also reads the key's transfers

The registration alone still paid twice, on real processes, after the first payment had settled. Copy A signed a transfer that reached no gateway. Copy B paid the ID without a registration, during an outage or with
release 0.4.0. A's repetition was then registered and paid, because only a new transfer read the key's transfers.

| Option | Result |
|---|---|
| The ledger refuses the registration if a transfer with that payment ID has settled | Registrations are in the account's partition, and transfers settle in those of their locks. It would need a message between partitions for each transfer |
| The repetition tries the read for 2 s, like a new transfer | As an outage ends, the registration can succeed while the read is still in its backoff |
| The repetition always requires the read | A wallet could not complete a transfer during an outage |
| **The repetition requires the read whenever the ledger registers it** | Chosen: `verifyRegistration` in both SDKs |

A spend whose request another one has paid is treated as one that lost its registration. The call reports the paid spend, so it never reports a failure of a spend that may still settle.

## Why the rest has no fix

The wallet promises to send while the ledger is down, and while another of its committees is dead. Let it hold a lock in each of two disjoint committees, and let the ledger be down. Copy A reaches only the first committee and one gateway
group, and copy B only the second committee and another group. Neither can tell this from a run in which it is the only copy, where it must send. So both pay, whatever the protocol.

One of the promises has to go for that case. Refusing an unregistered transfer (`UNDECIDED` in `TransferSender`, and its counterpart in `wallet-transfers.ts`) would close it, and stop every wallet's transfers
during any outage of the ledger. It stays open, because the earlier failure of TypeScript wallets to send without the ledger [was itself a bug](../bugs/wallet-stale-time-and-registry.md).

The argument covers the worst case only. Within one committee, the guarantors' records would also show a transfer below the copy's own offset. That read is not built, because it leaves the simultaneous case.

## Cost

These are counts. The load generator does not use the SDK's wallet, so no benchmark includes them.

- A transfer to another key takes one ledger operation and one more round trip. The ledger verifies two signatures, and keeps the spend and two index entries for ever. The payouts of a list share submissions.
- Each `send` or `sendAll` makes one call to each operator of the wallet's committees. It waits for no slow operator unless one reports a higher offset, and 3 s for a dead committee.
- A repetition reads one page from each partition that can hold the key's locks, concurrently with its registration. Concurrent repetitions share the reads.
- During an outage a transfer takes 2 s longer.
- A TypeScript wallet no longer pays an ID again after a day.

## Tests

The scenarios of copies in `sdk/wallet-scenarios.json`, of which two without the ledger are expected failures. `WalletCopyDifferentialTest` compares three copies with a map, and its mutant drops the registrations. `RegisteredTransferTest` does so for the ledger.
