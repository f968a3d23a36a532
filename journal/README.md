# Journal

The journal records why the code is as it is: what was tried, with which numbers, and what failed. Each entry describes the code at the time when it was written, and is
never deleted. For the present behavior, read the [manual](../docs/README.md).

| Directory | One entry for each |
|---|---|
| [`decisions`](#decisions) | Design decision: the problem, the options and the choice |
| [`bugs`](#bugs) | Bug: how it showed, its cause, the fix and its test |
| [`measurements`](#measurements) | Set of measurements, audit or review |

`scripts` has the programs that some entries used.

An entry is **superseded** if a later one has replaced its design or its fix, and **superseded in part** if the rest still holds. When you add an entry, add its line here,
and mark the entries that it supersedes.

## Decisions

- [One acquirer for each account](decisions/acquirer-identity.md)
- [One admission rule](decisions/admission-rule.md). **Superseded in part** by [Refusing only for a queue](decisions/refusing-only-for-a-queue.md)
- [Money in and out by bank reference](decisions/bank-money.md)
- [The largest lock](decisions/largest-lock.md)
- [Refusing only for a queue](decisions/refusing-only-for-a-queue.md)
- [The acquirer's API and its replicated table](decisions/acquirer-api.md)
- [Ask all operators, or ask a quorum and hedge](decisions/ask-all-or-hedge.md). **Superseded in part** by [Committees of 30 to 64](decisions/wide-committees.md) and by [Hedging after the other operators have answered](decisions/hedge-after-the-others.md)
- [Attacks that a conviction must not hide](decisions/attacks-before-conviction.md)
- [The merchant's back office](decisions/back-office.md)
- [Batch verification of Ed25519](decisions/batch-verification.md). **Superseded in part** by [Finding the invalid signatures of a batch](decisions/invalid-signatures.md)
- [A wallet in a browser](decisions/browser-wallet.md)
- [Partial payment, claim ranks and bond shares](decisions/claims-and-bonds.md)
- [A further certificate adds its equivocators to a claim](decisions/claims-of-further-certificates.md)
- [Client clocks](decisions/client-clocks.md)
- [Detecting damage and second openers in client stores](decisions/client-store-integrity.md)
- [Compact bundles](decisions/compact-bundles.md)
- [Every reported spend is compared with the ledger](decisions/comparing-votes-with-the-ledger.md)
- [Connections behind a NAT, and host names](decisions/connections-behind-a-nat.md)
- [Web console](decisions/console.md)
- [The cost of a failed tap](decisions/cost-of-a-failed-tap.md). **Superseded in part** by [Returning failed taps in bulk](decisions/returning-in-bulk.md)
- [Default committees](decisions/default-committees.md)
- [Deferred taps](decisions/deferred-taps.md)
- [Payment IDs and claims in a group](decisions/duplicate-payment-ids.md). **Superseded in part** by [One home for each payment ID](decisions/payment-id-homes.md)
- [Reversals from before the marks](decisions/early-reversals.md)
- [Key files with a passphrase](decisions/encrypted-key-files.md)
- [Evidence with a node down](decisions/evidence-with-a-node-down.md)
- [Returning the money of failed taps](decisions/failed-taps.md)
- [File names and the locale](decisions/file-name-encoding.md)
- [A final refusal needs a positive fact](decisions/final-refusals-need-a-fact.md)
- [Final reversals at the gateway](decisions/final-reversals.md)
- [The floor and existing locks](decisions/floor-and-existing-locks.md)
- [Flow control for separate terminals](decisions/flow-control.md). **Superseded** by [One admission rule](decisions/admission-rule.md)
- [Guarantors follow settled spends](decisions/following-settled-spends.md)
- [Batch size and delay in the gateway](decisions/gateway-batching.md). **Superseded in part** by [One admission rule](decisions/admission-rule.md)
- [The gateway's outbox](decisions/gateway-outbox.md)
- [Admission control in the gateway](decisions/gateway-overload.md). **Superseded** by [Flow control for separate terminals](decisions/flow-control.md)
- [Routing payments to gateways](decisions/gateway-routing.md). **Superseded** by [Lanes](decisions/lanes.md)
- [The gateway's own validation](decisions/gateway-validation.md)
- [What a gateway knows after a restart](decisions/group-state.md)
- [A guarantor's event loop waits for memory](decisions/guarantor-cache-misses.md)
- [What a commit costs, and how requests share one](decisions/guarantor-commits.md)
- [Replication and reconfiguration of a shard](decisions/guarantor-replication.md)
- [The guarantor's store: an in-memory table over a log](decisions/guarantor-store.md)
- [A load generator for 40 million wallets](decisions/harness-at-full-scale.md)
- [Hedging after the other operators have answered](decisions/hedge-after-the-others.md)
- [A hedge that can still finish](decisions/hedge-within-the-deadline.md)
- [The history checker](decisions/history-checker.md)
- [The messages of one gateway, and calls that follow the batch interval](decisions/gateway-message-budget.md)
- [Gateway weights, and hedges that add no load](decisions/gateway-weights.md)
- [Holds](decisions/holds.md)
- [The HTTP API and the source of lists and reports](decisions/http-api.md)
- [Spending money as soon as it arrives](decisions/instant-respending.md)
- [Finding the invalid signatures of a batch](decisions/invalid-signatures.md)
- [Sockets and TLS on several threads](decisions/io-threads.md). **Superseded in part** by [The fixed cost of a message, and waiting without pacing](decisions/wake-ups.md)
- [Trap limits, compile thresholds and the cost of the warm-up](decisions/jvm-options.md)
- [Key checksums](decisions/key-checksums.md)
- [Lanes](decisions/lanes.md)
- [Ledger batches, bonds and mirrors](decisions/ledger-batches-and-mirrors.md)
- [Ledger history: index, archive and repair](decisions/ledger-history.md)
- [The ledger decides which spend pays a request ID](decisions/ledger-registers-transfers.md)
- [Known issues that were examined again, and what a fix would take](decisions/open-issues-without-a-fix.md)
- [Changing the ledger's rules under signed batches](decisions/ledger-rules-version.md)
- [Ledger storage: memory for live locks, disk for history](decisions/ledger-storage.md). **Superseded in part** by [Ledger history: index, archive and repair](decisions/ledger-history.md)
- [The load generator](decisions/load-generator.md)
- [Dozens of JVMs on one machine](decisions/local-cluster.md)
- [Lock proofs: with every request, or on demand](decisions/lock-proofs-on-demand.md)
- [Restricting an owner at the guarantors](decisions/lock-restrictions.md)
- [The log and the transport](decisions/log-and-transport.md)
- [Memory limits and the user's JVM options](decisions/memory-limits.md)
- [The Prometheus client](decisions/metrics-library.md)
- [Module boundaries and rolling upgrades](decisions/modules-and-upgrades.md). **Superseded in part** by [No fallbacks to older methods](decisions/no-fallbacks.md)
- [A reversal names its tap](decisions/named-reversals.md)
- [No fallbacks to older methods](decisions/no-fallbacks.md)
- [An operator's addresses, CA and revocations](decisions/operator-announcements.md)
- [Rebuilding outbox copies](decisions/outbox-rebuild.md)
- [An outbox that only the disk limits](decisions/outbox-spill.md)
- [Remembering paid invoices](decisions/paid-invoices.md)
- [One home for each payment ID](decisions/payment-id-homes.md)
- [Payment IDs during the upgrade from 0.4.0](decisions/payment-ids-during-the-upgrade.md)
- [A browser's terminal requires persistent storage](decisions/persistent-storage-is-required.md)
- [Who may read what](decisions/privacy.md)
- [What races cost honest payments](decisions/races.md)
- [Ranges versus change outputs](decisions/ranges-versus-change-outputs.md)
- [Recovery and freezes](decisions/recovery-and-freezes.md)
- [Releasing coins whose votes split](decisions/releases.md)
- [Repeatable commands](decisions/repeatable-commands.md)
- [Reserves and late refunds](decisions/reserves-and-late-refunds.md)
- [Retries of accepted payments](decisions/retries-of-accepted-payments.md)
- [Returning failed taps in bulk](decisions/returning-in-bulk.md)
- [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md). **Superseded in part** by [One admission rule](decisions/admission-rule.md) and by [The cost of a failed tap](decisions/cost-of-a-failed-tap.md)
- [Revoking a reversal key](decisions/reversal-key-revocation.md). **Superseded in part** by [One acquirer for each account](decisions/acquirer-identity.md)
- [A reversal mark is a lock](decisions/reversal-marks.md)
- [One state machine for a reversal](decisions/reversal-state-machine.md). **Superseded in part** by [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md)
- [Separate terminals in the load generator](decisions/separate-terminals.md)
- [Guarantors settle by receipt](decisions/settlement-receipts.md)
- [Failover and rebalancing](decisions/shard-controller.md)
- [The shard map on Apache Ratis](decisions/shard-map-consensus.md)
- [The cost of signatures and validation](decisions/signature-cost.md)
- [Simulating the whole network](decisions/simulation.md)
- [Why single stalls failed taps](decisions/single-stalls.md)
- [Why a gateway's restart fails taps](decisions/gateway-restarts.md)
- [Replacing a slow member](decisions/slow-members.md)
- [Small locks and closed locks](decisions/small-and-closed-locks.md)
- [A failover and a restart with 40 million locks](decisions/standby-copies.md)
- [A guarantor's background work yields to votes](decisions/background-work.md)
- [Starved gateways, and the gateways' side of a lost site](decisions/starved-gateways.md)
- [What a terminal logs](decisions/terminal-intent-log.md)
- [Terminals choose the home of a payment ID](decisions/terminals-choose-a-home.md)
- [Test tiers](decisions/test-tiers.md)
- [A gateway group in two sites](decisions/two-site-gateway-groups.md)
- [A second client from the protocol pages](decisions/typescript-sdk.md)
- [Upgrading a gateway before the ledger](decisions/upgrade-in-any-order.md)
- [Encoding votes: paths or pruned trees](decisions/vote-encoding.md)
- [Collecting votes at a cost per batch](decisions/votes-per-batch.md)
- [The fixed cost of a message, and waiting without pacing](decisions/wake-ups.md)
- [The wallet's side of instant funds and releases](decisions/wallet-instant-funds.md)
- [Wallet renewal, recovery and restore](decisions/wallet-life-cycle.md). **Superseded in part** by [Recovering coins in a wide committee](decisions/wallet-recovery.md)
- [A wallet reads its key's transfers once after each opening](decisions/wallet-reads-transfers-after-opening.md)
- [Recovering coins in a wide committee](decisions/wallet-recovery.md). **Superseded in part** by [Releasing coins whose votes split](decisions/releases.md)
- [Revoking a voting key](decisions/voting-key-revocation.md)
- [Warm-up before a node is ready](decisions/warm-up.md)
- [The watchtower's index](decisions/watchtower-index.md)
- [Webhooks](decisions/webhooks.md)
- [Committees of 30 to 64](decisions/wide-committees.md)
- [Yielding to payments](decisions/yielding-to-payments.md)

## Bugs

- [A confirmed access change was lost with one disk](bugs/access-changes-on-one-disk.md)
- [A gateway could start without a confirmed revocation](bugs/acquirer-table-missing-after-a-start.md)
- [Adding a gateway group or a lane did harm](bugs/added-group-does-harm.md)
- [A gateway never advised its terminals](bugs/advice-was-not-a-number.md)
- [One operator's announcements stalled the ledger](bugs/announcement-flood-stalled-the-ledger.md)
- [Clients sent an API key to another acquirer](bugs/api-key-sent-to-other-acquirer.md)
- [The simulation's audit expected renewals that colluders refused](bugs/audit-expected-renewals-without-a-quorum.md)
- [A backup's table exceeded its limit](bugs/backup-exceeded-table-limit.md)
- [A browser evicted a terminal's pending reversals and a wallet's key](bugs/browser-evicts-stores.md). **Superseded in part** by [A browser's terminal requires persistent storage](decisions/persistent-storage-is-required.md)
- [The hedge budget withholds a hedge from a slowing gateway (open)](bugs/budget-withheld-a-needed-hedge.md)
- [An administration command succeeded, and left an outage or a broken directory](bugs/bug-administration-leaves-an-outage.md)
- [Commands: polluted stdout, wrong exit codes, Ctrl-C and typed files](bugs/bug-command-output-and-typed-files.md)
- [Commands lost keys](bugs/bug-commands-lose-keys.md)
- [The console showed health while payments failed, and mixed two networks](bugs/bug-console-verdicts.md)
- [IDs collided or changed in commands and HTTP](bugs/bug-ids-change-in-commands-and-http.md)
- [A slowing gateway used up the hedge budget](bugs/hedge-budget-of-a-slowing-gateway.md)
- [Merchant commands hung at a silent gateway](bugs/bug-merchant-commands-hang.md)
- [A payout skipped rows of its file](bugs/bug-payout-file-skips-rows.md)
- [A repeated command took effect twice, or reported what it did not do](bugs/bug-repeated-commands.md)
- [Two revocations destroyed an operator](bugs/bug-revocations-destroy-an-operator.md)
- [A revoked API key worked again, stayed valid, or kept its streams](bugs/bug-revoked-api-keys.md)
- [A busy gateway throttled reversals although every payment succeeded](bugs/busy-gateway-throttles-reversals.md). **Superseded in part** by [One admission rule](decisions/admission-rule.md)
- [A captured hold had the wrong date and tip](bugs/captured-hold-in-lists-and-reports.md)
- [Accepted payments of gateways that are cut off from the ledger](bugs/certificates-of-cut-off-gateways.md)
- [A crash during the seal's fsync left a tap paid](bugs/charged-during-the-seal-fsync.md)
- [A tap was charged although `submit` threw](bugs/charged-without-acceptance.md)
- [Checks that were weaker than their promises](bugs/checks-weaker-than-promises.md)
- [Claims had the wrong rank](bugs/claim-ranks.md)
- [Client stores missed damage, or invented it](bugs/client-stores-miss-or-invent-damage.md)
- [Chosen keys stalled the ledger](bugs/colliding-keys.md)
- [Two requests with one ID both applied](bugs/concurrent-registry-requests.md)
- [At its connection limit, a server closed the wrong connections](bugs/connection-limit.md)
- [A party got a share for each of its connections](bugs/connections-counted-as-parties.md)
- [The console missed an operator's state after a CA replacement](bugs/console-after-a-ca-replacement.md)
- [A gateway abandoned contested reversals](bugs/contested-reversal-abandoned.md). **Superseded** by [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md)
- [A gateway on an old disk counted a convicted vote](bugs/convicted-vote-on-old-disk.md)
- [A voter that crashed while it installed a snapshot appended nothing](bugs/crash-during-snapshot-installation.md)
- [A group without guarantors kept failed taps' money](bugs/cut-off-group-keeps-reversals.md). **Superseded** by [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md)
- [A gateway halted on a damaged outbox entry](bugs/damaged-outbox-entry.md)
- [A deferred tap with a hold's ID was collected, and expired unpaid](bugs/deferred-tap-with-hold-id.md)
- [A deferred tap with partial votes paid nobody for 30 days](bugs/deferred-tap-with-partial-votes.md)
- [A long deny list left a gate on a slow link without a policy](bugs/deny-list-stalls-slow-terminal.md)
- [A dishonest relay kept accepted payments from the ledger](bugs/dishonest-relay.md)
- [A gateway failed taps while it submitted its backlog](bugs/draining-backlog-failed-taps.md)
- [Terminals dropped reversals, or never delivered them](bugs/dropped-reversals.md)
- [A restarted watchtower discarded evidence against joined operators](bugs/evidence-against-joined-operators.md)
- [A failed tap's money did not return](bugs/failed-tap-money-stays.md). **Superseded in part** by [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md)
- [A tap was charged although `submit` or `defer` threw](bugs/failed-write-hid-a-durable-tap.md)
- [A failover with millions of locks takes longer than 5 s](bugs/failover-waits-for-a-full-copy.md). **Superseded** by [A failover and a restart with 40 million locks](decisions/standby-copies.md)
- [A conviction split a half-upgraded gateway group](bugs/false-statement-splits-mixed-group.md)
- [The event feed refused its own cursor](bugs/feed-refused-its-own-cursor.md)
- [The acquirer's feed and the webhooks skipped a new merchant's relayed payment](bugs/feed-skipped-relayed-payment.md)
- [Two faults in containers: an absolute host name, and an early SIGTERM](bugs/final-dot-and-early-sigterm.md)
- [A final refusal of a payment that settles](bugs/final-refusal-of-an-open-attempt.md)
- [Tests that failed at random](bugs/flaky-tests.md)
- [A lock of another committee kept an operator from closing locks](bugs/foreign-locks.md)
- [A guarantor forgot votes](bugs/forgotten-votes.md)
- [Frame headers exhausted a node's heap](bugs/frame-headers.md)
- [Free slots kept a nearly empty table coalescing recent records](bugs/free-slots-displaced-records.md)
- [A frozen account was emptied through reversals](bugs/frozen-account-debited-by-reversals.md)
- [A full disk emptied the shard map's files](bugs/full-disk-emptied-shard-map-files.md)
- [The ledger halted on a full disk](bugs/full-ledger-disk.md)
- [A repeated `fund` without an ID locked the amount twice](bugs/fund-repeated-without-request-id.md)
- [TypeScript submitted a funding that it had failed to store](bugs/funding-submitted-before-it-was-stored.md)
- [A gate deferred coins that it had seen](bugs/gate-forgets-seen-coins.md)
- [Nobody submitted the payments of a gateway whose disk hung](bugs/gateway-disk-hangs.md)
- [A grown operator's shards had one member, and one restored disk signed twice](bugs/grown-operator-keeps-one-member.md)
- [A TypeScript wallet let half of a lock expire](bugs/half-of-a-lock-expired.md)
- [One owner halted the ledger's primary, and its replacement](bugs/halt-on-missing-history.md)
- [The hand-over stopped a group with two connected gateways](bugs/hand-over-stops-connected-gateways.md)
- [A terminal stopped hedging, and lost its next tap at a silent gateway](bugs/hedging-stayed-off.md)
- [Derived history that both nodes lacked returned only at a restart](bugs/history-that-both-nodes-lack.md)
- [A hold expired although its acquirer's key had been revoked](bugs/hold-expired-in-the-batch-of-a-key-change.md)
- [An idle leader hid a stalled disk and a rolled-back voter](bugs/idle-shard-map-leader.md)
- [`acquirer import` did more or less than its file ordered](bugs/import-did-other-than-ordered.md)
- [The ledger trusted an index that had lost keys](bugs/index-lost-keys.md)
- [A failover or a settled spend cost an operator its statement about a failed tap](bugs/interval-after-failover.md)
- [The valid rows of an invalid payout were paid later](bugs/invalid-payout-paid-later.md)
- [A key proof could halt a ledger mirror](bugs/key-proof-halts-mirror.md)
- [A wallet did not show a late reversal's debt](bugs/late-debt-not-shown.md)
- [Evidence for an older spend was late or never published](bugs/late-evidence.md)
- [A ledger partition that fell behind stayed behind](bugs/late-partition-stayed-late.md)
- [Most failed taps returned late after an outage of the quorum](bugs/late-returns-after-a-quorum-outage.md)
- [The money of failed taps returned late](bugs/late-returns.md)
- [A leaked API key read a webhook's secret](bugs/leaked-key-read-webhook-secret.md)
- [The ledger changed its answer to a repeated operation](bugs/ledger-changes-a-repeated-decision.md)
- [Failed taps filled a ledger partition's event loop](bugs/ledger-loop-under-failed-taps.md)
- [Gateways' queries for voided spends filled a partition's event loop](bugs/page-of-voided-spends-read-singly.md)
- [A partition returned only 10,000 failed taps a second](bugs/ceiling-of-returns.md)
- [The ledger halted or stalled on ordinary hosts](bugs/ledger-on-ordinary-hosts.md)
- [An outage of the ledger exhausted a guarantor's heap, and again at every start](bugs/ledger-outage-exhausted-guarantor-heap.md)
- [Two lock IDs with one 128-bit prefix could get a second vote](bugs/lock-id-collisions.md)
- [Locks beyond a wallet's first 4,096 got no signed proof](bugs/locks-beyond-the-funds-query.md)
- [A long log exhausted the file descriptors](bugs/log-descriptors.md)
- [A wallet page's long polls blocked its other calls](bugs/long-polls-block-a-page.md)
- [A longer distance counted as a queue](bugs/longer-distance-counted-as-a-queue.md)
- [A lookup showed the shopper's spend before the tap had reached a gateway](bugs/lookups-need-the-merchants-word.md)
- [TypeScript merges left under half of the balance spendable](bugs/merge-left-under-half.md)
- [Wallets took the ledger's merged gaps for consumed coins](bugs/merged-gaps-counted-as-consumed.md)
- [One alert was missing, and one was false](bugs/missing-and-false-alerts.md)
- [A new committee's lock was proven before gateways knew the committee](bugs/new-committee-proven-early.md)
- [A new disk gave a payment ID to the losing spend](bugs/new-disk-adopts-losing-spend.md). **Superseded in part** by [One home for each payment ID](decisions/payment-id-homes.md)
- [A new disk knew no announcements during a ledger outage](bugs/new-disk-misses-announcements.md)
- [The oldest deferred tap was collected late](bugs/oldest-deferred-tap-collected-late.md)
- [One merchant kept the reversals of others refused](bugs/one-merchant-took-every-probe.md)
- [One owner halted or stalled the guarantors](bugs/one-owner-halts-guarantors.md)
- [One operator or anonymous caller ended any node](bugs/one-peer-exhausted-the-heap.md)
- [One report delayed the evidence against an equivocator](bugs/one-report-delayed-evidence.md)
- [Another acquirer made a gateway accept a double spend](bugs/other-acquirer-vouches-for-a-claim.md)
- [A copy of the outbox missed a record that a compaction moved](bugs/outbox-copy-misses-moved-record.md)
- [An accepted payment with one copy](bugs/outbox-copy-misses-unsynced-record.md)
- [An outdated reversal key stopped payments](bugs/outdated-reversal-key.md)
- [Two runs of `bank redemptions` put one redemption into two payout files](bugs/overlapping-runs-shared-a-cursor.md)
- [`owner show` reported empty locks that held money](bugs/owner-status-omits-partition.md)
- [Paced handshakes blocked new connections](bugs/paced-handshakes-blocked-new-connections.md)
- [Padded certificates crashed the ledger, stopped evidence and starved reversals](bugs/padded-certificates.md)
- [The pages gave false causes, and a history that did not add up](bugs/pages-give-true-causes.md)
- [Programs read one passphrase differently](bugs/passphrases-differed-between-programs.md)
- [A gateway's pause delayed reversals without an overload](bugs/pause-delayed-reversals.md). **Superseded in part** by [One admission rule](decisions/admission-rule.md)
- [A pause stopped all queries of a ledger primary](bugs/pause-stopped-the-ledgers-queries.md)
- [One payment ID was charged twice](bugs/payment-id-charged-twice.md). **Superseded** by [One home for each payment ID](decisions/payment-id-homes.md)
- [`sendAll` with a changed list paid a recipient twice](bugs/payout-list-changed-under-one-id.md)
- [A report showed a payout without its ID](bugs/payout-without-its-id.md)
- [A pending spend was charged beside another of its payment ID](bugs/pending-spend-charged-after-crash.md). **Superseded** by [One home for each payment ID](decisions/payment-id-homes.md)
- [Private data reached former operators, other committees and strangers](bugs/private-data-in-refusals.md)
- [One client's queries starved the others](bugs/queries-starve-other-clients.md)
- [A ledger node was ready without its history](bugs/ready-without-archive.md)
- [A reclaimed lock was in no balance field until its credit arrived](bugs/reclaim-in-transit.md)
- [A reclaim displaced a timely certificate that no gateway had submitted](bugs/reclaim-overtakes-anonymous-certificate.md)
- [Maintenance undid `reclaim`](bugs/reclaim-undone-by-maintenance.md)
- [Every reconfiguration voided the standby copy](bugs/reconfiguration-voided-the-standby-copy.md)
- [A recovery by code took a deferred tap's money, and had the shopper denied](bugs/recovery-accuses-shopper.md)
- [Machines that a recovery omitted voted again, and new machines were not announced](bugs/recovery-omits-nodes.md)
- [One refund ID paid twice](bugs/refund-id-pays-twice.md)
- [A refund ID that was a string was read as hexadecimal](bugs/refund-id-read-as-hexadecimal.md)
- [The TypeScript history kept the refund of a reversed tap](bugs/refund-of-a-reversed-tap.md)
- [A refund by payment ID selected a voided spend](bugs/refund-selects-voided-spend.md). **Superseded in part** by [A final refusal needs a positive fact](decisions/final-refusals-need-a-fact.md)
- [A refused payout or refund was paid later](bugs/refused-payout-paid-later.md)
- [A refused refund ID paid with another amount](bugs/refused-refund-id-paid-another-amount.md)
- [A refused transfer settled when a stopped gateway returned](bugs/refused-spend-on-stopped-gateway.md). **Superseded** by [A final refusal needs a positive fact](decisions/final-refusals-need-a-fact.md)
- [A refused spend was settled](bugs/refused-spend-settles.md). **Superseded in part** by [One home for each payment ID](decisions/payment-id-homes.md)
- [A wallet reported a transfer as refused, and it settled](bugs/refused-transfer-settled.md)
- [`sendAll` paid a payout that it had reported as refused](bugs/refused-wallet-payout-paid-later.md)
- [A failed write of the registry's copy failed a wallet's operation](bugs/registry-copy-failed-a-refresh.md)
- [Relayed calls stayed at a failed gateway](bugs/relayed-calls-stay-at-failed-gateway.md)
- [A gateway dropped a release while one operator restarted](bugs/release-dropped-while-operator-restarts.md)
- [A release that an overloaded ledger refused waited for silent operators](bugs/release-refused-by-overloaded-ledger.md)
- [A wallet asked the same two dead gateways for a release](bugs/release-stays-at-dead-gateways.md)
- [Released coins were in no amount of the TypeScript balance](bugs/released-coins-missing-from-the-balance.md)
- [A failed tap whose coins were released had no `returned` event](bugs/released-tap-had-no-event.md). **Superseded** by [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md)
- [Damage that could be repaired stopped a node, or stayed](bugs/repairable-damage.md). **Superseded in part** by [Derived history that both nodes lacked returned only at a restart](bugs/history-that-both-nodes-lack.md)
- [Repeated announcements used up the serials](bugs/repeated-announcements-use-up-serials.md)
- [The votes of a repeated or refused certificate yielded no evidence](bugs/repeated-certificate-yields-no-evidence.md). **Superseded in part** by [A further certificate adds its equivocators to a claim](decisions/claims-of-further-certificates.md)
- [A repeated operation named another batch](bugs/repeated-operation-named-another-batch.md)
- [Repeated payments and restarts filled the table of payment IDs](bugs/repeated-payments-exhaust-the-heap.md)
- [One `replace_key` request applied twice](bugs/replace-key-request-applied-twice.md)
- [A primary could not replay the expiry of many holds](bugs/replay-of-expired-holds-exhausted-the-heap.md)
- [TypeScript forgot a request ID seconds after its result](bugs/request-id-expired-early.md)
- [A wallet that was restored in the other SDK paid a request ID again](bugs/request-ids-differed-between-sdks.md)
- [Request IDs fill the acquirer's table (open)](bugs/request-ids-fill-the-table.md)
- [A gateway's restart fails taps at its healthy peers](bugs/restart-discards-compiled-code.md)
- [A node that restarted during a CA reset was cut off](bugs/restart-during-ca-reset.md)
- [A backup from before a total loss overwrote the shard map](bugs/restore-from-before-total-loss.md)
- [A node restored from its time as the only node voted twice](bugs/restored-sole-voter.md)
- [A restored or damaged store reversed accepted taps](bugs/restored-terminal-reverses-taps.md)
- [A restored wallet signed a paid invoice again](bugs/restored-wallet-paid-an-invoice-again.md)
- [A restored wallet paid a request ID again](bugs/restored-wallet-repeats-transfer.md)
- [A frozen or recovered key kept paying](bugs/restricted-key-kept-paying.md)
- [A resumed replacement of the CA wrote its key in plain text](bugs/resumed-ca-replacement-decrypted-the-key.md)
- [`operator retire` failed for good after one refusal](bugs/retire-after-a-refusal.md)
- [An accepted or valid payment got a final refusal](bugs/retry-gets-final-refusal.md)
- [Another group refused the retry of a paid payment](bugs/retry-refused-at-another-group.md). **Superseded** by [One home for each payment ID](decisions/payment-id-homes.md)
- [A voided tap's money waits for the group that reversed it](bugs/return-waits-for-stopped-group.md). **Superseded** by [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md)
- [A returned disk of the primary stopped the ledger](bugs/returned-primary-disk-stopped-the-ledger.md)
- [A backlog of reversals failed payments](bugs/reversal-backlog-fails-payments.md). **Superseded in part** by [One admission rule](decisions/admission-rule.md)
- [Pending reversals kept a Node.js process alive](bugs/reversals-keep-process-alive.md)
- [A crash of partition 0 hid the revocation of a voting key](bugs/revocation-hidden-by-a-crash.md)
- [A terminal could not be revoked while the reversal key was](bugs/revocation-needed-the-reversal-key.md)
- [A later command undid the revocation of a node](bugs/revocations-undone.md)
- [A revoked API key still acted](bugs/revoked-api-key-still-acted.md)
- [A scrub read the page cache](bugs/scrub-read-the-page-cache.md)
- [`send` without a request ID paid twice or dropped a transfer](bugs/send-without-request-id.md)
- [The shard map's log with a large map, a slow disk or a damaged file](bugs/shard-map-log-limits.md)
- [A tap halted a gateway of 0.2.0](bugs/signed-proof-halts-old-gateway.md). **Superseded** by [Returning a voided tap through any gateway](decisions/returns-through-any-gateway.md)
- [A committee without a quorum delayed the returns of a healthy one](bugs/silent-committee-delays-other-returns.md)
- [One silent committee made gates lose the other committee's deferred taps](bugs/silent-committee-starves-collection.md)
- [A guarantor caught up too slowly after an outage of the ledger](bugs/slow-catch-up-after-ledger-outage.md)
- [A Java gate whose clock was two years slow connected to nothing](bugs/slow-clock-fails-tls.md)
- [One slow machine slowed its whole operator, and was never replaced](bugs/slow-member-was-never-replaced.md)
- [Gateways recovered slowly from a backlog](bugs/slow-recovery-from-a-backlog.md). **Superseded in part** by [One admission rule](decisions/admission-rule.md)
- [An outage of one partition filled another's disk for good](bugs/stalled-batch-filled-the-disk.md)
- [A starved gateway stalled a lane that had lost a site](bugs/starved-survivor-stalls-its-lane.md)
- [A stopped cluster lost its ports](bugs/stopped-cluster-loses-its-ports.md)
- [Keys without money kept an acquirer from creating merchants](bugs/strangers-used-up-the-merchant-accounts.md)
- [Timeouts did not shrink the window of submissions](bugs/submission-window-after-timeouts.md)
- [Workloads with faults accept under 99.9% of the taps in time](bugs/success-ratio-under-faults.md). **Superseded in part** by [Why single stalls failed taps](decisions/single-stalls.md)
- [A sweep reported that nothing was left while a hold was open](bugs/sweep-missed-a-hold.md)
- [`sweep` reported that nothing was left while a top-up stayed behind](bugs/sweep-missed-open-batch.md)
- [Taps kept failing after an overload](bugs/taps-fail-after-an-overload.md)
- [A terminal refused a tap while its gateways accepted others](bugs/taps-refused-while-gateways-accept.md)
- [A Java terminal halted in a network with several committees](bugs/terminal-halts-with-several-committees.md)
- [A terminal without taps stayed at its dead nearest gateways](bugs/terminal-stays-at-dead-group.md)
- [The till page refunded or charged the wrong customer](bugs/till-acts-on-the-wrong-customer.md)
- [The till page refunded by a double tap, and showed the wrong outcome](bugs/till-shows-wrong-outcome.md)
- [One operator raised the hedge delay to the taps' deadline](bugs/timed-votes-raised-the-hedge-delay.md)
- [Two gateways needed the ledger for every payment](bugs/two-gateways-need-the-ledger.md). **Superseded** by [One home for each payment ID](decisions/payment-id-homes.md)
- [The TypeScript terminal ignored weights and hedged without limit](bugs/typescript-terminal-ignored-weights.md)
- [The TypeScript terminal stayed in an overload after it had ended](bugs/typescript-throttle-differed.md)
- [One undecided certificate filled the outbox](bugs/undecided-certificate-fills-outbox.md)
- [An unfrozen wallet paid from a recalled lock](bugs/unfrozen-wallet-paid-from-recalled-lock.md)
- [A failover retried one unreachable source for ever](bugs/unreachable-copy-source.md)
- [An unreadable sector stops a node whose peer has the data (open)](bugs/unreadable-sector-stopped-the-node.md)
- [Two copies of a wallet paid one request ID during an outage of the ledger](bugs/unregistered-transfer-paid-twice.md)
- [Two unsafe defaults](bugs/unsafe-defaults.md)
- [One owner displaced other owners' unsettled records](bugs/unsettled-record-budget.md)
- [The upgrade test counted returned coins twice](bugs/upgrade-test-counted-returns-twice.md)
- [An outage of the quorum exhausted a primary's heap](bugs/voided-spends-exhausted-the-heap.md)
- [Vote rounds asked a lost site, and waited for replaced primaries](bugs/vote-rounds-asked-a-lost-site.md)
- [A shard voted for settled coins during a catch-up](bugs/votes-during-catch-up.md)
- [An older copy of a wallet paid a request ID again](bugs/wallet-copy-repeats-transfer.md). **Superseded in part** by [A wallet reads its key's transfers once after each opening](decisions/wallet-reads-transfers-after-opening.md) and by [The ledger decides which spend pays a request ID](decisions/ledger-registers-transfers.md)
- [Wallet histories lacked or invented rows](bugs/wallet-history-rows.md)
- [The wallet page lost transfers, recoveries and a recovery code](bugs/wallet-page-lost-state-on-reload.md)
- [Wallets changed request IDs when they stored them](bugs/wallet-request-id-encoding.md)
- [Wallets acted on a stale time or registry](bugs/wallet-stale-time-and-registry.md)
- [A `returned` event was in a later batch than its release](bugs/returned-event-one-batch-late.md)
- [A voided rival counted as the holder of a tap's coins](bugs/voided-rival-counted-as-holder.md)
- [Wallets accepted a revoked node's certificate](bugs/wallets-accepted-revoked-nodes.md)
- [Wallets stopped or misplaced money when an unrelated part of the network was down](bugs/wallets-depended-on-unrelated-nodes.md)
- [A watchtower compared each statement with all others](bugs/watchtower-compared-all-statements.md)
- [A watchtower forgot its votes at a restart](bugs/watchtower-forgets-votes.md). **Superseded in part** by [Every reported spend is compared with the ledger](decisions/comparing-votes-with-the-ledger.md)
- [Webhooks stopped or lagged](bugs/webhooks-stopped-or-lagged.md)
- [Wrong answers of wallets](bugs/wrong-answers-of-wallets.md)
- [The merchant's report was wrong or cut short](bugs/wrong-merchant-reports.md)

## Measurements

- [Fault audit of 0.3.0](measurements/audit-of-0.3.0.md)
- [Fault audit of 0.5.0](measurements/audit-of-0.5.0.md)
- [Audit of the payment rules](measurements/audit-of-payment-rules.md)
- [Attacks and the audit](measurements/audit.md)
- [The baseline](measurements/baseline.md)
- [Capacity and recovery on separate gates](measurements/capacity-on-separate-gates.md). **Superseded in part** by [Trap limits, compile thresholds and the cost of the warm-up](decisions/jvm-options.md)
- [The cost of wide committees on real machines](measurements/committee-trade-off.md)
- [What the fixes of 0.4.0 cost at 20,000 transfers/s](measurements/cost-of-the-0.4.0-fixes.md)
- [What the speed work gained on one machine](measurements/speed-work-on-one-machine.md)
- [What the homes, the list of voided spends and the new evidence path cost](measurements/cost-of-the-0.5.0-fixes.md)
- [The cost of the fixes of 0.6.0](measurements/cost-of-the-0.6.0-fixes.md)
- [Cost of the safety rules](measurements/cost-of-the-safety-rules.md)
- [Real machines, up to full scale](measurements/full-scale.md)
- [What a transfer costs the ledger and the watchtowers](measurements/ledger-cost.md)
- [The headroom of a ledger partition](measurements/ledger-headroom.md)
- [The code against its libraries](measurements/library-audit.md)
- [Measurements of the first release](measurements/measurements-of-the-first-release.md)
- [The peak workload against the first release](measurements/peak-against-the-first-release.md)
- [The peak on one machine](measurements/peak-on-one-machine.md)
- [Review of instant respending and releases](measurements/review-of-respending-and-releases.md)
- [Review of the reversal changes of 0.3.0](measurements/review-of-reversals.md)
- [Roofline](measurements/roofline.md)
- [The soak runs](measurements/soak.md)
- [The taps that two earlier builds stranded](measurements/stranded-taps.md)
- [Ten questions for the manual](measurements/ten-questions.md)
- [The peak in 0.6.0](measurements/the-peak-in-0.6.0.md)
- [Trade-offs on real machines](measurements/trade-offs-on-real-machines.md)
- [Where the time goes at full size](measurements/where-the-time-goes.md)
- [Gateway restarts, chaos and the cost of a tap, against 0.5.0](measurements/gateway-restarts-in-0.6.0.md)
