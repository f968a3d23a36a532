package org.signonce.client.terminal;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.PaymentLookup;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the network prove that a terminal accepted a tap. The payment IDs that follow a logged acceptance are derived from it, so
 * an outdated copy of the log, in which that tap is still open, finds one of them on the ledger and does not reverse the tap.
 * Nothing is stored, so no copy or restart can issue an ID twice.
 */
final class SuccessorIds {
    /** Only the newest intents of a log can have been undecided when it was copied. */
    static final int MAX_CHECKED_INTENTS = 4;

    private static final int SUCCESSOR_COUNT = 8;
    private static final Domain DOMAIN = new Domain("terminal/successor");
    private static final Logger LOGGER = LoggerFactory.getLogger(SuccessorIds.class);

    private final Environment environment;
    private final NetworkId networkId;
    private final PaymentFinder finder;
    private @Nullable PaymentId acceptedId;
    private int issuedCount;

    SuccessorIds(Environment environment, NetworkId networkId, PaymentFinder finder) {
        this.environment = environment;
        this.networkId = networkId;
        this.finder = finder;
    }

    void recordAcceptance(PaymentId paymentId) {
        acceptedId = paymentId;
        issuedCount = 0;
    }

    PaymentId createPaymentId(GatewayCredential credential) {
        return acceptedId == null || issuedCount == SUCCESSOR_COUNT
                ? PaymentId.createRandom(credential.terminalId(), environment.getRandom())
                : deriveSuccessor(credential, acceptedId, issuedCount++);
    }

    /** Reports whether the ledger has a successor of {@code paymentId}. It waits for the ledger, as the reversal would. */
    void checkAcceptance(GatewayCredential credential, PaymentId paymentId, Consumer<Boolean> callback) {
        checkSuccessor(credential, paymentId, 0, callback);
    }

    private void checkSuccessor(
            GatewayCredential credential, PaymentId paymentId, int index, Consumer<Boolean> callback) {
        var lookup = new PaymentLookup(credential, deriveSuccessor(credential, paymentId, index));
        finder.findPayment(
                lookup,
                /* awaitsArrival= */ false,
                Long.MAX_VALUE,
                result -> {
                    if (result instanceof CallResult.Success<Spend>) {
                        LOGGER.warn(
                                "The terminal's log is an outdated copy: paymentId={} was accepted, so it is not reversed",
                                paymentId);
                        callback.accept(true);
                    } else if (index + 1 < SUCCESSOR_COUNT) {
                        checkSuccessor(credential, paymentId, index + 1, callback);
                    } else {
                        callback.accept(false);
                    }
                });
    }

    /** The credential keeps shoppers from predicting an ID. */
    private PaymentId deriveSuccessor(GatewayCredential credential, PaymentId paymentId, int index) {
        Hash nonce = networkId.hash(
                DOMAIN, new ByteWriter().write(credential).write(paymentId).writeVarint(index));
        return new PaymentId(paymentId.terminalId(), nonce.word0(), nonce.word1());
    }
}
