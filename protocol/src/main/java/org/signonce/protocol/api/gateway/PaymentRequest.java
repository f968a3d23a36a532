package org.signonce.protocol.api.gateway;

import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Encodable;

/**
 * Asks a gateway to accept one payment. Sending it again is safe.
 *
 * @param credential the payee's credential; null only for a spend to a new lock or to the owner's own account
 * @param expectedAmount the price, which the spend's amount must equal
 * @param timeoutMillis how long the caller still waits for the outcome
 * @param extraVotes the number of votes required beyond the committee's threshold, capped at the committee's size
 * @param includeCertificate whether an accepted outcome carries the certificate
 */
public record PaymentRequest(
        @Nullable GatewayCredential credential,
        Payment payment,
        long expectedAmount,
        int timeoutMillis,
        int extraVotes,
        boolean includeCertificate)
        implements Encodable {
    public static final int MAX_TIMEOUT_MILLIS = 60_000;

    private static final int CERTIFICATE_FLAG = 1;

    /** Shows that the terminal means a hold. One of release 0.4.0 can draw the ID of a hold by chance, and a gateway of it refuses the flag. */
    private static final int HOLD_FLAG = 2;

    public PaymentRequest {
        Arguments.requirePositive("expectedAmount", expectedAmount);
        Arguments.requireInRange("timeoutMillis", timeoutMillis, 1, MAX_TIMEOUT_MILLIS);
        Arguments.requireInRange("extraVotes", extraVotes, 0, Committee.MAX_SIZE);
    }

    /** Returns a terminal's request, without extra votes or a certificate. */
    public static PaymentRequest ofTerminal(
            GatewayCredential credential, Payment payment, long expectedAmount, int timeoutMillis) {
        return new PaymentRequest(credential, payment, expectedAmount, timeoutMillis, 0, false);
    }

    /** Returns a wallet's request for a spend to a new lock or to its own account. */
    public static PaymentRequest ofWallet(Payment payment, int timeoutMillis) {
        return new PaymentRequest(null, payment, payment.spend().amount(), timeoutMillis, 0, false);
    }

    public static PaymentRequest readFrom(ByteReader reader) {
        GatewayCredential credential = reader.readOptional(GatewayCredential::readFrom);
        Payment payment = Payment.readFrom(reader);
        long expectedAmount = reader.readVarint();
        int timeoutMillis = reader.readBoundedInt("timeoutMillis", MAX_TIMEOUT_MILLIS);
        int extraVotes = reader.readBoundedInt("extraVotes", Committee.MAX_SIZE);
        int flags = reader.readByte();
        if ((flags & ~CERTIFICATE_FLAG) != getHoldFlag(payment)) {
            throw new DecodeException("flags=%d do not fit paymentId=%s"
                    .formatted(flags, payment.spend().paymentId()));
        }
        return new PaymentRequest(
                credential, payment, expectedAmount, timeoutMillis, extraVotes, (flags & CERTIFICATE_FLAG) != 0);
    }

    private static int getHoldFlag(Payment payment) {
        return payment.spend().isHold() ? HOLD_FLAG : 0;
    }

    public PaymentRequest withTimeoutMillis(int newTimeoutMillis) {
        return new PaymentRequest(
                credential, payment, expectedAmount, newTimeoutMillis, extraVotes, includeCertificate);
    }

    public PaymentRequest withCertificate() {
        return new PaymentRequest(credential, payment, expectedAmount, timeoutMillis, extraVotes, true);
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeOptional(credential)
                .write(payment)
                .writeVarint(expectedAmount)
                .writeVarint(timeoutMillis)
                .writeVarint(extraVotes)
                .writeByte((includeCertificate ? CERTIFICATE_FLAG : 0) | getHoldFlag(payment));
    }
}
