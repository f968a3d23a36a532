package org.signonce.protocol;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SignatureHint;

/** A spend and its owner's signature of the spend ID; {@link SpendValidator} verifies it. */
public final class SignedSpend implements Encodable {
    private final Spend spend;
    private final Signature signature;

    /** Not part of the value or its encoding. A thread that misses another's write only verifies more slowly. */
    private @Nullable SignatureHint hint;

    public SignedSpend(Spend spend, Signature signature) {
        this.spend = spend;
        this.signature = signature;
    }

    public static SignedSpend readFrom(ByteReader reader) {
        return new SignedSpend(Spend.readFrom(reader), Signature.readFrom(reader));
    }

    public Hash id() {
        return spend.id();
    }

    public Spend spend() {
        return spend;
    }

    public Signature signature() {
        return signature;
    }

    public @Nullable SignatureHint getHint() {
        return hint;
    }

    public void setHint(@Nullable SignatureHint hint) {
        this.hint = hint;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SignedSpend signed && spend.equals(signed.spend) && signature.equals(signed.signature);
    }

    @Override
    public int hashCode() {
        return spend.hashCode();
    }

    @Override
    public String toString() {
        return "SignedSpend[spend=%s, signature=%s]".formatted(spend, signature);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.write(spend).write(signature);
    }
}
