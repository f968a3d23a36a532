package org.signonce.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** An owner's order to pay ranges of its locks to a payee. Immutable; two spends are equal if their IDs are. */
public final class Spend implements Encodable {
    public static final int MAX_INPUTS = 8;
    private static final int VERSION = 1;
    private static final Domain DOMAIN = new Domain("spend");

    private final NetworkId networkId;
    private final PublicKey owner;
    private final int committeeId;
    private final List<Input> inputs;
    private final Payee payee;
    private final PaymentId paymentId;
    private final long amount;
    private final byte[] encoded;
    private final Hash id;

    /** One more than the partition key, or 0 until it is first computed. */
    private volatile long partitionKeySuccessor;

    /** Requires 1 to 8 {@code inputs} in strictly ascending order of lock ID. */
    public Spend(
            NetworkId networkId,
            PublicKey owner,
            int committeeId,
            List<Input> inputs,
            Payee payee,
            PaymentId paymentId) {
        Arguments.requireInRange("committeeId", committeeId, 0, Committee.MAX_ID);
        this.networkId = networkId;
        this.owner = owner;
        this.committeeId = committeeId;
        this.inputs = List.copyOf(inputs);
        this.payee = payee;
        this.paymentId = paymentId;
        this.amount = sumSortedInputs(this.inputs);
        this.encoded = new ByteWriter(160)
                .writeByte(VERSION)
                .write(owner)
                .writeVarint(committeeId)
                .writeList(this.inputs)
                .write(payee)
                .write(paymentId)
                .toByteArray();
        this.id = networkId.hash(DOMAIN, encoded);
    }

    public static Spend readFrom(ByteReader reader) {
        reader.expectVersion("spend", VERSION);
        return new Spend(
                reader.getNetworkId(),
                PublicKey.readFrom(reader),
                Committee.readId(reader),
                reader.readList("input count", MAX_INPUTS, Input::readFrom),
                Payee.readFrom(reader),
                PaymentId.readFrom(reader));
    }

    private static long sumSortedInputs(List<Input> inputs) {
        Arguments.requireInRange("input count", inputs.size(), 1, MAX_INPUTS);
        long total = 0;
        for (int index = 0; index < inputs.size(); index++) {
            Input input = inputs.get(index);
            if (index > 0 && inputs.get(index - 1).lockId().compareTo(input.lockId()) >= 0) {
                throw new IllegalArgumentException("inputs must name distinct locks in ascending order of lockId");
            }
            Arguments.requireInRange("input amount", input.amount(), 1, Long.MAX_VALUE - total);
            total += input.amount();
        }
        return total;
    }

    public NetworkId getNetworkId() {
        return networkId;
    }

    public Hash id() {
        return id;
    }

    public PublicKey owner() {
        return owner;
    }

    public int committeeId() {
        return committeeId;
    }

    public List<Input> inputs() {
        return inputs;
    }

    public Payee payee() {
        return payee;
    }

    public PaymentId paymentId() {
        return paymentId;
    }

    /** Returns the sum of the inputs' amounts. */
    public long amount() {
        return amount;
    }

    public long partitionKey() {
        long successor = partitionKeySuccessor;
        if (successor == 0) {
            successor = PartitionKey.compute(networkId, committeeId, owner) + 1;
            partitionKeySuccessor = successor;
        }
        return successor - 1;
    }

    /** Returns the lock that this spend creates, or null if it pays an account. */
    public @Nullable Lock getPayeeLock() {
        return switch (payee) {
            case Payee.Account _ -> null;
            case Payee.NewLock(LockTerms terms) -> new Lock(terms, amount, id);
        };
    }

    /** Returns whether the payee is the owner's account or new lock. */
    public boolean isToOwner() {
        return payee.key().equals(owner);
    }

    /** Returns whether the payee is a merchant: an account other than the owner's. */
    public boolean isMerchantPayment() {
        return switch (payee) {
            case Payee.Account(PublicKey account) -> !account.equals(owner);
            case Payee.NewLock _ -> false;
        };
    }

    /** Returns whether the payee receives only what it captures. The terminal and the owner agree on that through the payment ID. */
    public boolean isHold() {
        return paymentId.getHoldSeconds() > 0 && isMerchantPayment();
    }

    /** Returns whether its owner has marked this spend as a renewal, merge or sweep, which pays for nothing. */
    public boolean isMaintenance() {
        return payee instanceof Payee.NewLock && paymentId.hasMaintenanceMarker();
    }

    /** Returns whether {@code other} is a different spend that consumes one of this spend's coins. */
    public boolean conflictsWith(Spend other) {
        return !equals(other)
                && inputs.stream().anyMatch(input -> other.inputs.stream().anyMatch(input::overlaps));
    }

    public SignedSpend sign(SigningKey ownerKey) {
        return new SignedSpend(this, ownerKey.sign(id));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeRaw(encoded);
    }

    @Override
    public byte[] encode() {
        return encoded.clone();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Spend spend && id.equals(spend.id);
    }

    @Override
    public int hashCode() {
        return id.hashCode();
    }

    @Override
    public String toString() {
        return "Spend[id=%s, inputs=%s]".formatted(id, inputs);
    }
}
