package org.signonce.protocol.api.guarantor;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Input;
import org.signonce.protocol.Lock;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SpendValidator;
import org.signonce.protocol.Validation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;

/**
 * A recall whose answer may have several statements, which list consecutive parts of its range.
 *
 * @param listsSpends false to list only the coins without a spend, so that one step passes any number of voted spends
 * @param restriction for a guarantor that cannot read it from the ledger
 */
public record RecallStep(LockRecall recall, boolean listsSpends, LockRestriction.@Nullable Signed restriction)
        implements ReleaseRequest {
    /** The steps of one call share this many statements beyond the first of each. */
    public static final int MAX_EXTRA_STATEMENTS = 15;

    static RecallStep readFrom(ByteReader reader) {
        return new RecallStep(
                LockRecall.readFrom(reader),
                reader.readBoolean(),
                reader.readOptional(LockRestriction.Signed::readFrom));
    }

    /** Returns this step for the coins from {@code offset} on. */
    public RecallStep withOffset(long offset) {
        Input range = new Input(recall.range().lockId(), offset, recall.range().end() - offset);
        return new RecallStep(
                new LockRecall(recall.lock(), recall.lockNumber(), range, recall.signature()),
                listsSpends,
                restriction);
    }

    @Override
    public List<Lock> listLocks() {
        return recall.listLocks();
    }

    @Override
    public List<Long> listLockNumbers() {
        return recall.listLockNumbers();
    }

    @Override
    public List<Input> listRanges() {
        return recall.listRanges();
    }

    @Override
    public Validation validate(NetworkParameters parameters, SpendValidator validator) {
        return restriction == null
                        || (restriction.restriction().owner().equals(getOwner()) && restriction.verify(parameters))
                ? recall.validate(parameters, validator)
                : Validation.ofRefusal(RefusalCode.INVALID_SIGNATURE);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(recall).writeBoolean(listsSpends).writeOptional(restriction);
    }
}
