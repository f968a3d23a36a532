package org.signonce.protocol;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;

/** One tap: the terminal's ID within its merchant, and a 128-bit nonce that the terminal uses once. */
public record PaymentId(long terminalId, long nonceHigh, long nonceLow) implements Encodable {
    public static final int MAX_HOLD_SECONDS = (1 << 24) - 1;

    /** The first 40 bits of the nonce of a hold. The next 24 are its duration in seconds. */
    private static final long HOLD_MARKER = 0x401d401d40L << 24;

    /** The first 40 bits of the nonce of a {@linkplain Spend#isMaintenance maintenance spend}. */
    private static final long MAINTENANCE_MARKER = 0x5eeb5eeb5eL << 24;

    public PaymentId {
        Arguments.requireNonNegative("terminalId", terminalId);
    }

    public static PaymentId createRandom(long terminalId, RandomGenerator random) {
        return new PaymentId(terminalId, random.nextLong(), random.nextLong());
    }

    public static PaymentId createForMaintenance(RandomGenerator random) {
        return new PaymentId(0, MAINTENANCE_MARKER | random.nextInt(1 << 24), random.nextLong());
    }

    boolean hasMaintenanceMarker() {
        return (nonceHigh & -(1L << 24)) == MAINTENANCE_MARKER;
    }

    /** Parses the result of {@link #toString}. */
    public static PaymentId parse(String text) {
        int nonceStart = text.indexOf('-') + 1;
        if (nonceStart < 2 || text.length() != nonceStart + 32) {
            throw new IllegalArgumentException(
                    "a payment ID is a decimal terminal ID, a hyphen and 32 hexadecimal digits");
        }
        return new PaymentId(
                parseTerminalId(text, nonceStart - 1),
                HexFormat.fromHexDigitsToLong(text, nonceStart, nonceStart + 16),
                HexFormat.fromHexDigitsToLong(text, nonceStart + 16, nonceStart + 32));
    }

    private static long parseTerminalId(String text, int endIndex) {
        try {
            return Long.parseLong(text, 0, endIndex, 10);
        } catch (NumberFormatException exception) {
            throw new IllegalArgumentException(
                    "the terminal ID in a payment ID must be a number from 0 to " + Long.MAX_VALUE, exception);
        }
    }

    /** Returns the ID of a hold that lasts {@code seconds}. It keeps the terminal and the last 64 bits of the nonce. */
    public PaymentId toHoldId(long seconds) {
        Arguments.requireInRange("hold duration in seconds", seconds, 1, MAX_HOLD_SECONDS);
        return new PaymentId(terminalId, HOLD_MARKER | seconds, nonceLow);
    }

    /** Returns the duration of the hold that this ID names, or 0 if it names a purchase. */
    public int getHoldSeconds() {
        return (nonceHigh & ~MAX_HOLD_SECONDS) == HOLD_MARKER ? (int) (nonceHigh & MAX_HOLD_SECONDS) : 0;
    }

    public static PaymentId readFrom(ByteReader reader) {
        return new PaymentId(reader.readVarint(), reader.readLong(), reader.readLong());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(terminalId).writeLong(nonceHigh).writeLong(nonceLow);
    }

    @Override
    public String toString() {
        return terminalId + "-" + HexFormat.of().toHexDigits(nonceHigh)
                + HexFormat.of().toHexDigits(nonceLow);
    }
}
