package org.signonce.protocol.api.gateway;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Issues and verifies the credentials of one acquirer. A token depends on how often its holder's credential has been
 * revoked, so a revocation invalidates the earlier token and permits a new one. Not thread-safe.
 */
public final class TokenAuthority {
    public static final int SECRET_BYTES = 32;

    private static final String ALGORITHM = "HmacSHA256";
    private static final byte[] LABEL = "signonce gateway token 1".getBytes(StandardCharsets.US_ASCII);

    private final Mac mac;
    private final ByteWriter message = new ByteWriter();
    private Map<CredentialScope, Long> revocationCounts = Map.of();
    private boolean isAwaitingRevocations;

    /** {@code secret} is shared by all gateways of the acquirer. */
    public TokenAuthority(byte[] secret) {
        Arguments.requireInRange("secret length", secret.length, SECRET_BYTES, SECRET_BYTES);
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(secret, ALGORITHM));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(ALGORITHM + " is unavailable", exception);
        }
    }

    public static byte[] generateSecret(RandomGenerator random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return secret;
    }

    /** {@code revocations} is the acquirer's whole list, with one element for each revocation. */
    public void setRevocations(List<CredentialScope> revocations) {
        revocationCounts = revocations.stream().collect(Collectors.groupingBy(scope -> scope, Collectors.counting()));
    }

    /** Returns whether the list may be outdated, so that {@link #verify} must decide no request. */
    public boolean isAwaitingRevocations() {
        return isAwaitingRevocations;
    }

    public void setAwaitingRevocations(boolean isAwaiting) {
        isAwaitingRevocations = isAwaiting;
    }

    public GatewayCredential issueTerminalCredential(PublicKey merchant, long terminalId) {
        Arguments.requireNonNegative("terminalId", terminalId);
        return issueCredential(merchant, terminalId);
    }

    /** Issues the merchant's API key, which covers all its terminals and also allows refunds. */
    public GatewayCredential issueMerchantCredential(PublicKey merchant) {
        return issueCredential(merchant, GatewayCredential.ALL_TERMINALS);
    }

    /** Compares the token in constant time. */
    public boolean verify(GatewayCredential credential) {
        return MessageDigest.isEqual(
                computeToken(credential.merchant(), credential.terminalId()),
                credential.token().encode());
    }

    private GatewayCredential issueCredential(PublicKey merchant, long terminalId) {
        return new GatewayCredential(merchant, terminalId, Hash.fromBytes(computeToken(merchant, terminalId), 0));
    }

    private byte[] computeToken(PublicKey merchant, long terminalId) {
        message.reset().writeRaw(LABEL).write(merchant).writeLong(terminalId);
        Long revocationCount = revocationCounts.get(
                new CredentialScope(merchant, terminalId == GatewayCredential.ALL_TERMINALS ? null : terminalId));
        if (revocationCount != null) {
            message.writeVarint(revocationCount);
        }
        mac.update(message.getBuffer(), 0, message.size());
        return mac.doFinal();
    }
}
