package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.OwnerRestriction;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Everything that a wallet stores, except its key and its clock. */
final class WalletState implements Encodable {
    private static final Domain INVOICE_DOMAIN = new Domain("wallet/paid-invoice");

    /** Bounds the tracked spends. The unsettled coins of an older one are recovered as a gap of their lock. */
    private static final int MAX_OPEN_SPENDS = 100_000;

    /** The {@link #nextTransferHeight} of a restored wallet that has not read its key's spends yet. */
    static final long UNREAD_HEIGHT = 0;

    final NetworkId networkId;
    final PublicKey owner;
    final Map<Hash, HeldLock> locks = new LinkedHashMap<>();
    final SequencedMap<PaymentId, OpenSpend> openSpends = new LinkedHashMap<>();

    /** The funding operations without a ledger decision, by ID. */
    final Map<Hash, SignedOperation> fundings = new LinkedHashMap<>();

    final RequestTable requests = new RequestTable();

    /** The digests of the signed invoices that are not in the archive yet. */
    final Set<Long> recentInvoices = new LinkedHashSet<>();

    long archivedInvoiceCount;
    long accountBalance;
    long reservedAmount;

    /** What the ledger has decided to credit to the account, and {@link #accountBalance} does not include yet. */
    long incomingAmount;

    long owedAmount;
    /** As of the last refresh. */
    OwnerRestriction restriction = OwnerRestriction.NONE;

    /** As of the last refresh. It outlasts an unfreeze. */
    @Nullable
    LockRestriction lockRestriction;

    /** The ranges whose release was ordered, by the time of the last attempt. */
    final SequencedMap<Input, WaitingRange.Reason> waitingRanges = new LinkedHashMap<>();

    /** The positive return balances, by committee ID. */
    final Map<Integer, Long> returnBalances = new TreeMap<>();

    /** What expired locks have returned to the account, and the wallet locks again. */
    long relockAmount;

    /** The ledger time by which the account includes {@link #relockAmount}. */
    long relockTimeMillis;

    /** As of the last refresh. It is not stored. */
    LockLimit lockLimit = LockLimit.NONE;

    /** The part of the account that no top-up may take, because a redemption needs it. It is not stored. */
    long redeemingAmount;

    /** What the user's reclaims have returned, and {@link #accountBalance} does not include yet. */
    long withdrawnAmount;

    /** The first batch that can credit {@link #withdrawnAmount}. */
    long withdrawalHeight;

    /** Whether the key may have made transfers that the history lacks: see {@link TransferRestorer}. */
    boolean lacksEarlierTransfers;

    /** The history holds every transfer of the key in the batches below this one, or held it once. */
    long nextTransferHeight = 1;

    /** The longest consent that no lock could outlast. Maintenance renews the locks early enough for it. */
    long longestConsentMillis;

    /** Counts the discoveries of coins that another store of the key has signed. It is not stored. */
    long foreignOffsetCount;

    /** Not stored: true from each opening until the key's transfers have been read after a refresh. */
    boolean mayBeOlderCopy = true;

    /** The last result of {@link CommitteeSelector#computePenalties}, because a payment cannot read the registry. */
    Map<Integer, Long> committeePenalties = new TreeMap<>();

    WalletState(NetworkId networkId, PublicKey owner) {
        this.networkId = networkId;
        this.owner = owner;
    }

    static WalletState readFrom(ByteReader reader, int version) {
        WalletState state = new WalletState(new NetworkId(Hash.readFrom(reader)), PublicKey.readFrom(reader));
        reader.readList("lock count", Integer.MAX_VALUE, input -> HeldLock.readFrom(input, version))
                .forEach(held -> state.locks.put(held.id, held));
        reader.readList("spend count", Integer.MAX_VALUE, input -> OpenSpend.readFrom(input, version))
                .forEach(open -> state.openSpends.put(open.spend.paymentId(), open));
        reader.readList("funding count", Integer.MAX_VALUE, SignedOperation::readFrom)
                .forEach(funding -> state.fundings.put(funding.id(), funding));
        state.accountBalance = reader.readVarint();
        if (version >= 2) {
            state.reservedAmount = reader.readVarint();
            state.incomingAmount = reader.readVarint();
            state.owedAmount = reader.readVarint();
            reader.readList("waiting range count", Integer.MAX_VALUE, WaitingRange::readFrom)
                    .forEach(waiting -> state.waitingRanges.put(waiting.range(), waiting.reason()));
            state.archivedInvoiceCount = reader.readVarint();
            state.recentInvoices.addAll(reader.readList("invoice count", Integer.MAX_VALUE, ByteReader::readLong));
            state.committeePenalties = readCommitteeValues(reader);
        } else {
            state.openSpends.values().forEach(state::addInvoice);
        }
        if (version >= 3) {
            state.requests.restore(reader, version);
        }
        if (version >= 4) {
            state.returnBalances.putAll(readCommitteeValues(reader));
            state.relockAmount = reader.readVarint();
            state.relockTimeMillis = reader.readVarint();
        }
        if (version >= 5) {
            state.withdrawnAmount = reader.readVarint();
            state.withdrawalHeight = reader.readVarint();
            state.lacksEarlierTransfers = reader.readBoolean();
        } else {
            // Earlier versions kept a funding's request after a payment from its lock, or its refusal.
            state.forgetUsedFundings();
        }
        if (version >= 6) {
            state.nextTransferHeight = reader.readVarint();
        }
        if (version >= 7) {
            state.restriction = OwnerRestriction.readFrom(reader);
        }
        if (version >= 8) {
            state.lockRestriction = reader.readOptional(LockRestriction::readFrom);
            state.longestConsentMillis = reader.readVarint();
        }
        return state;
    }

    private static Map<Integer, Long> readCommitteeValues(ByteReader reader) {
        Map<Integer, Long> values = new TreeMap<>();
        reader.readList(
                        "committee count",
                        Integer.MAX_VALUE,
                        input -> Map.entry(Committee.readId(input), input.readVarint()))
                .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
        return values;
    }

    private static void writeCommitteeValues(ByteWriter writer, Map<Integer, Long> values) {
        writer.writeList(
                new ArrayList<>(values.entrySet()),
                (output, entry) -> output.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(networkId).write(owner).writeList(new ArrayList<>(locks.values()));
        writer.writeList(new ArrayList<>(openSpends.values())).writeList(new ArrayList<>(fundings.values()));
        writer.writeVarint(accountBalance)
                .writeVarint(reservedAmount)
                .writeVarint(incomingAmount)
                .writeVarint(owedAmount)
                .writeList(waitingRanges.entrySet().stream()
                        .map(entry -> new WaitingRange(entry.getKey(), entry.getValue()))
                        .toList());
        writer.writeVarint(archivedInvoiceCount).writeList(new ArrayList<>(recentInvoices), ByteWriter::writeLong);
        writeCommitteeValues(writer, committeePenalties);
        writer.write(requests);
        writeCommitteeValues(writer, returnBalances);
        writer.writeVarint(relockAmount).writeVarint(relockTimeMillis);
        writer.writeVarint(withdrawnAmount).writeVarint(withdrawalHeight).writeBoolean(lacksEarlierTransfers);
        writer.writeVarint(nextTransferHeight).write(restriction).writeOptional(lockRestriction);
        writer.writeVarint(longestConsentMillis);
    }

    /** Applies an offset that the ledger or the guarantors report. Coins above the wallet's own may have paid any request. */
    void observeOffset(HeldLock held, long offset) {
        if (Math.min(offset, held.lock.amount()) > held.nextOffset) {
            held.advanceTo(offset);
            held.offsetSuspect = true;
            recordForeignOffset();
        }
    }

    /** Returns whether the ledger is recalling {@code held}. A lock without a proof is new, so a freeze covers it. */
    boolean isRecalled(HeldLock held) {
        long height = held.proof == null ? Long.MAX_VALUE : held.proof.getCreationHeight();
        return restriction.coversLock(height) || (lockRestriction != null && lockRestriction.coversLock(height));
    }

    void requireUnrestricted() {
        if (restriction.isRestricted()) {
            throw WalletException.ofRestriction(restriction);
        }
    }

    /** Returns whether a new transfer could repeat one that another store of the key has made. */
    boolean mayLackTransfers() {
        return lacksEarlierTransfers || mayBeOlderCopy;
    }

    /** Returns whether the key may have paid any invoice before this wallet was restored. */
    boolean lacksPaidInvoices() {
        return nextTransferHeight == UNREAD_HEIGHT;
    }

    void recordForeignOffset() {
        lacksEarlierTransfers = true;
        foreignOffsetCount++;
    }

    HeldLock addLock(Lock lock, boolean offsetKnown) {
        HeldLock held = new HeldLock(networkId, lock, offsetKnown);
        return locks.computeIfAbsent(held.id, _ -> held);
    }

    void debitAccount(long amount) {
        accountBalance = Math.max(0, accountBalance - amount);
        relockAmount = Math.max(0, relockAmount - amount);
    }

    void addProofs(List<ProvenLock> provenLocks) {
        for (ProvenLock proven : provenLocks) {
            HeldLock held = locks.get(proven.lock().computeId(networkId));
            if (held != null) {
                held.proof = proven.proof();
            }
        }
    }

    HeldLock getLock(Input input) {
        return Objects.requireNonNull(locks.get(input.lockId()), "lock of an input");
    }

    /** Tracks the spend and moves each input's lock past its range. */
    void addSpend(OpenSpend open) {
        open.spend.inputs().forEach(input -> getLock(input).advanceTo(input.end()));
        openSpends.put(open.spend.paymentId(), open);
        trackFundedCoins(open);
        addInvoice(open);
        if (openSpends.size() > MAX_OPEN_SPENDS) {
            openSpends.values().stream()
                    .filter(oldest -> oldest.kind == OpenSpend.Kind.PAYMENT && oldest.consentEndMillis == 0)
                    .findFirst()
                    .ifPresent(oldest -> removeSpend(oldest.spend));
        }
    }

    /**
     * A move takes a funding's request along, and a payment from its coins ends it. Once the coins have left through a return
     * balance or the account, any payment may be from them.
     */
    private void trackFundedCoins(OpenSpend open) {
        Predicate<RequestTable.Request> isSource = request ->
                open.spend.inputs().stream().map(Input::lockId).anyMatch(request.listLockIds(networkId)::contains);
        Lock target = open.spend.getPayeeLock();
        if (open.getRole() != RecoveryPlanner.Role.OWN_TRANSFER) {
            requests.removeAmountRequests(isSource.or(
                    request -> !fundings.containsKey(request.funding().id())
                            && request.listLockIds(networkId).stream().noneMatch(this::canHoldUnsignedCoins)));
        } else if (target != null) {
            requests.updateAmountRequests(request -> isSource.test(request)
                    ? new RequestTable.Request(
                            request.funding(),
                            request.isAnswered(),
                            Stream.concat(
                                            request.movedLockIds().stream().filter(this::canHoldUnsignedCoins),
                                            Stream.of(target.computeId(networkId)))
                                    .toList())
                    : request);
        }
    }

    /** Returns whether the lock has unsigned coins, or a pending move creates it. */
    private boolean canHoldUnsignedCoins(Hash lockId) {
        HeldLock held = locks.get(lockId);
        return held != null
                ? held.getUnsignedAmount() > 0
                : listActiveTransfers().stream()
                        .map(open -> open.spend.getPayeeLock())
                        .anyMatch(lock -> lock != null
                                && lock.owner().equals(owner)
                                && lock.computeId(networkId).equals(lockId));
    }

    private void forgetUsedFundings() {
        requests.removeAmountRequests(request -> {
            HeldLock held = locks.get(request.listLockIds(networkId).getFirst());
            return !fundings.containsKey(request.funding().id()) && (held == null || held.nextOffset > 0);
        });
    }

    void removeSpend(Spend spend) {
        openSpends.remove(spend.paymentId());
    }

    /** Leaves out the amount, so that a payment ID is paid once whatever the amount. */
    long computeInvoiceDigest(PublicKey merchant, PaymentId paymentId) {
        return networkId
                .hash(
                        INVOICE_DOMAIN,
                        new ByteWriter().write(owner).write(merchant).write(paymentId))
                .word0();
    }

    private void addInvoice(OpenSpend open) {
        if (open.kind == OpenSpend.Kind.PAYMENT) {
            recentInvoices.add(computeInvoiceDigest(open.spend.payee().key(), open.spend.paymentId()));
        }
    }

    /** Returns the transfers that the wallet still submits. */
    List<OpenSpend> listActiveTransfers() {
        return openSpends.values().stream().filter(OpenSpend::isActiveTransfer).toList();
    }

    /** Returns the inputs of {@code spend} whose locks are not closed. */
    List<Input> listHeldInputs(Spend spend) {
        return spend.inputs().stream()
                .filter(input -> locks.containsKey(input.lockId()))
                .toList();
    }

    /** Returns whether every coin of the spend is certainly consumed or in a closed lock. */
    boolean isFullyConsumed(Spend spend) {
        return listHeldInputs(spend).stream()
                .allMatch(input -> getLock(input).hiddenAmount == 0
                        && getLock(input).settledRanges.contains(input.offset(), input.end()));
    }

    boolean holdsLocks(Spend spend) {
        return spend.inputs().stream().allMatch(input -> locks.containsKey(input.lockId()));
    }

    /** Returns whether the ledger has consumed any of the spend's coins, or has closed one of its locks. */
    boolean isConsumed(Spend spend) {
        return spend.inputs().stream().anyMatch(input -> {
            HeldLock held = locks.get(input.lockId());
            // With hidden coins, the ranges also cover spends that have not settled.
            return held == null || (held.hiddenAmount == 0 && held.isSettled(input));
        });
    }
}
