package org.signonce.client.wallet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;

/** Everything that a wallet stores, except its key and its clock. */
final class WalletState implements Encodable {
    /** Bounds the tracked spends. The reclaim returns the range of an older one that was never settled. */
    private static final int MAX_OPEN_SPENDS = 100_000;

    final NetworkId networkId;
    final PublicKey owner;
    final Map<Hash, HeldLock> locks = new LinkedHashMap<>();
    final SequencedMap<PaymentId, OpenSpend> openSpends = new LinkedHashMap<>();

    /** The funding operations without a ledger decision, by ID. */
    final Map<Hash, SignedOperation> fundings = new LinkedHashMap<>();

    long accountBalance;

    WalletState(NetworkId networkId, PublicKey owner) {
        this.networkId = networkId;
        this.owner = owner;
    }

    static WalletState readFrom(ByteReader reader) {
        WalletState state = new WalletState(new NetworkId(Hash.readFrom(reader)), PublicKey.readFrom(reader));
        reader.readList("lock count", Integer.MAX_VALUE, HeldLock::readFrom)
                .forEach(held -> state.locks.put(held.id, held));
        reader.readList("spend count", Integer.MAX_VALUE, OpenSpend::readFrom)
                .forEach(open -> state.openSpends.put(open.spend().paymentId(), open));
        reader.readList("funding count", Integer.MAX_VALUE, SignedOperation::readFrom)
                .forEach(funding -> state.fundings.put(funding.id(), funding));
        state.accountBalance = reader.readVarint();
        return state;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(networkId).write(owner).writeList(new ArrayList<>(locks.values()));
        writer.writeList(new ArrayList<>(openSpends.values())).writeList(new ArrayList<>(fundings.values()));
        writer.writeVarint(accountBalance);
    }

    HeldLock addLock(Lock lock, boolean offsetKnown) {
        HeldLock held = new HeldLock(networkId, lock, offsetKnown);
        return locks.computeIfAbsent(held.id, _ -> held);
    }

    HeldLock getLock(Input input) {
        return Objects.requireNonNull(locks.get(input.lockId()), "lock of an input");
    }

    /** Tracks the spend and moves each input's lock past its range. */
    void addSpend(OpenSpend open) {
        open.spend().inputs().forEach(input -> getLock(input).advanceTo(input.end()));
        openSpends.put(open.spend().paymentId(), open);
        if (openSpends.size() > MAX_OPEN_SPENDS) {
            openSpends.values().stream()
                    .filter(oldest -> !oldest.isTransfer())
                    .findFirst()
                    .ifPresent(oldest -> removeSpend(oldest.spend()));
        }
    }

    void removeSpend(Spend spend) {
        openSpends.remove(spend.paymentId());
    }

    List<OpenSpend> listTransfers() {
        return openSpends.values().stream().filter(OpenSpend::isTransfer).toList();
    }

    /** Returns the transfers that the wallet still submits. */
    List<OpenSpend> listActiveTransfers() {
        return openSpends.values().stream()
                .filter(open -> open.kind() == OpenSpend.Kind.TRANSFER)
                .toList();
    }

    boolean holdsLocks(Spend spend) {
        return spend.inputs().stream().allMatch(input -> locks.containsKey(input.lockId()));
    }

    /** Returns whether the ledger has consumed any of the spend's coins, or has closed one of its locks. */
    boolean isConsumed(Spend spend) {
        return spend.inputs().stream().anyMatch(input -> {
            HeldLock held = locks.get(input.lockId());
            return held == null || held.isSettled(input);
        });
    }
}
