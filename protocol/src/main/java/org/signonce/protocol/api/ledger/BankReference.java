package org.signonce.protocol.api.ledger;

import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/**
 * The text that identifies one bank transfer. It is compared exactly, and limited to printable ASCII, so that no two spellings
 * of one reference look the same.
 */
public record BankReference(String text) implements Encodable {
    /** The length of the remittance information of a SEPA credit transfer. */
    public static final int MAX_LENGTH = 140;

    public BankReference {
        for (int index = 0; index < text.length(); index++) {
            if (text.charAt(index) < ' ' || text.charAt(index) > '~') {
                throw new IllegalArgumentException("a bank reference must be printable ASCII, got U+%04X at index %s"
                        .formatted(text.codePointAt(index), index));
            }
        }
        Arguments.requireInRange("the length of a bank reference", text.length(), 1, MAX_LENGTH);
        if (text.startsWith(" ") || text.endsWith(" ")) {
            throw new IllegalArgumentException(
                    "a bank reference must not start or end with a space, got '%s'".formatted(text));
        }
    }

    public static BankReference readFrom(ByteReader reader) {
        return new BankReference(reader.readString("bank reference", MAX_LENGTH));
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeString(text);
    }

    @Override
    public String toString() {
        return text;
    }
}
