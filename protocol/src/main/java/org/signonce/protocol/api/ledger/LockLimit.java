package org.signonce.protocol.api.ledger;

import java.util.ArrayList;
import java.util.List;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Lock;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;

/** The issuer's limit on the amount of a new lock, and how larger amounts are divided. */
public record LockLimit(long maxAmount) implements Encodable {
    public static final LockLimit NONE = new LockLimit(Long.MAX_VALUE);

    /** Any partition answers, with its copy as of the last batch. It exists from release 0.5.0 on. */
    public static final Method<Empty, LockLimit> GET_LOCK_LIMIT =
            new Method<>(607, "ledger.get_lock_limit", Access.PUBLIC, Empty.CODEC, Codec.of(LockLimit::readFrom));

    public LockLimit {
        Arguments.requirePositive("the largest lock", maxAmount);
    }

    public static LockLimit readFrom(ByteReader reader) {
        return new LockLimit(reader.readVarint());
    }

    /** Returns the most that {@code lockCount} new locks can hold. */
    public long getCapacity(int lockCount) {
        return maxAmount > Long.MAX_VALUE / lockCount ? Long.MAX_VALUE : maxAmount * lockCount;
    }

    /** Returns full locks, and then one with the rest. The caller bounds their number with {@link #getCapacity}. */
    public List<LockOrder> splitAmount(LockTerms terms, long amount) {
        List<LockOrder> orders = new ArrayList<>();
        for (long rest = amount; rest > 0; rest -= maxAmount) {
            orders.add(new LockOrder(terms, Math.min(rest, maxAmount)));
        }
        return orders;
    }

    /** Returns the locks that a spend creates in place of {@code lock}. The first keeps its funding ID. */
    public List<Lock> splitLock(NetworkId networkId, Lock lock) {
        List<Lock> locks = new ArrayList<>();
        for (LockOrder order : splitAmount(lock.terms(), lock.amount())) {
            Hash fundingId = locks.isEmpty()
                    ? lock.fundingId()
                    : SignedOperation.computeFundingId(networkId, lock.fundingId(), locks.size());
            locks.add(new Lock(order.terms(), order.amount(), fundingId));
        }
        return locks;
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(maxAmount);
    }
}
