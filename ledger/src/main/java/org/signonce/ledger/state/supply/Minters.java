package org.signonce.ledger.state.supply;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.BankMethods;
import org.signonce.protocol.api.ledger.Minter;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.PublicKey;

/** The minting keys. Partition 0 decides on them and counts their mints. The other partitions have a copy, for access control. */
public final class Minters {
    private final Map<PublicKey, Minter> mintersByKey = new LinkedHashMap<>();

    public List<Minter> listMinters() {
        return List.copyOf(mintersByKey.values());
    }

    public boolean isActive(PublicKey key) {
        Minter minter = mintersByKey.get(key);
        return minter != null && !minter.isRevoked();
    }

    long getRemainingAmount(PublicKey key) {
        return getMinter(key).getRemainingAmount();
    }

    /** Returns {@code APPLIED} or the refusal of {@code change}, and changes nothing. */
    Outcome decideChange(Operation.MinterChange change, PublicKey issuerKey) {
        Minter minter = mintersByKey.get(change.key());
        return switch (change) {
            case Operation.RevokeMinter _ -> minter == null ? Outcome.UNKNOWN_MINTER : Outcome.APPLIED;
            case Operation.SetMinter _
            when change.key().equals(issuerKey) || (minter != null && minter.isRevoked()) -> Outcome.INVALID_TERMS;
            case Operation.SetMinter _ ->
                minter == null && mintersByKey.size() == BankMethods.MAX_MINTERS
                        ? Outcome.LIMIT_EXCEEDED
                        : Outcome.APPLIED;
        };
    }

    /** Returns the key's new state. */
    public Minter applyChange(Operation.MinterChange change) {
        Minter minter = getMinter(change.key());
        Minter changed = switch (change) {
            case Operation.SetMinter(PublicKey key, long cap) ->
                new Minter(key, cap, minter.mintedAmount(), /* isRevoked= */ false);
            case Operation.RevokeMinter(PublicKey key) ->
                new Minter(key, minter.cap(), minter.mintedAmount(), /* isRevoked= */ true);
        };
        mintersByKey.put(change.key(), changed);
        return changed;
    }

    void addMintedAmount(PublicKey key, long amount) {
        Minter minter = getMinter(key);
        mintersByKey.put(key, new Minter(key, minter.cap(), minter.mintedAmount() + amount, minter.isRevoked()));
    }

    void save(ByteWriter writer) {
        writer.writeList(listMinters());
    }

    void restore(ByteReader reader) {
        SnapshotParts.readAll(reader, Minter::readFrom).forEach(minter -> mintersByKey.put(minter.key(), minter));
    }

    private Minter getMinter(PublicKey key) {
        return mintersByKey.getOrDefault(key, new Minter(key, 0, 0, /* isRevoked= */ false));
    }
}
