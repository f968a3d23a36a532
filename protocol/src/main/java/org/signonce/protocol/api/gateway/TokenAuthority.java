package org.signonce.protocol.api.gateway;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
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

    private static final String ACQUIRER_KEY_LABEL = "signonce acquirer key 1";
    private static final String WEBHOOK_LABEL = "signonce webhook secret 1";

    private final Mac mac;
    private final Set<CredentialScope> disabledScopes = new HashSet<>();
    private final Set<String> revokedAcquirerKeyNames = new HashSet<>();
    private final Set<RevocationSource> awaitedSources = EnumSet.noneOf(RevocationSource.class);
    private final ByteWriter message = new ByteWriter();
    private Map<CredentialScope, Long> revocationCounts = Map.of();
    private BooleanSupplier lease = () -> true;

    /** A kind of stored revocations, which a starting gateway must copy from its peers. */
    public enum RevocationSource {
        LIST,
        REGISTRY
    }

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
        return !awaitedSources.isEmpty();
    }

    public boolean isAwaitingRevocations(RevocationSource source) {
        return awaitedSources.contains(source);
    }

    public void setAwaitingRevocations(RevocationSource source, boolean isAwaiting) {
        setMembership(awaitedSources, source, isAwaiting);
    }

    public void setLease(BooleanSupplier lease) {
        this.lease = lease;
    }

    /** Returns false if a confirmed revocation may be missing. {@link #verify} must then only admit reversals, and refuse nobody finally. */
    public boolean hasLease() {
        return lease.getAsBoolean();
    }

    public long getRevocationCount(CredentialScope scope) {
        return revocationCounts.getOrDefault(scope, 0L);
    }

    /** No credential of a disabled terminal is valid, and none of a disabled merchant or its terminals. */
    public void setDisabled(CredentialScope scope, boolean isDisabled) {
        setMembership(disabledScopes, scope, isDisabled);
    }

    public boolean isDisabled(CredentialScope scope) {
        return disabledScopes.contains(scope) || disabledScopes.contains(new CredentialScope(scope.merchant(), null));
    }

    /** Invalidates every acquirer key with {@code name}, whatever its scopes. */
    public void revokeAcquirerKey(String name) {
        revokedAcquirerKeyNames.add(name);
    }

    public AcquirerKey issueAcquirerKey(String name, Set<AcquirerKey.Scope> scopes) {
        String nameAndScopes = new AcquirerKey(name, scopes, Hash.ZERO).formatNameAndScopes();
        return new AcquirerKey(name, scopes, Hash.fromBytes(deriveSecret(ACQUIRER_KEY_LABEL, nameAndScopes), 0));
    }

    /** Compares the token in constant time. */
    public boolean verifyAcquirerKey(AcquirerKey key) {
        return MessageDigest.isEqual(
                        deriveSecret(ACQUIRER_KEY_LABEL, key.formatNameAndScopes()),
                        key.token().encode())
                && !revokedAcquirerKeyNames.contains(key.name());
    }

    /** Returns the signing secret of the webhook that {@code identity} names, so that no gateway has to store it. */
    public byte[] deriveWebhookSecret(String identity) {
        return deriveSecret(WEBHOOK_LABEL, identity);
    }

    public GatewayCredential issueCredential(CredentialScope scope) {
        return issueCredential(
                scope.merchant(), Objects.requireNonNullElse(scope.terminalId(), GatewayCredential.ALL_TERMINALS));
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
                        credential.token().encode())
                && (disabledScopes.isEmpty()
                        || !isDisabled(createScope(credential.merchant(), credential.terminalId())));
    }

    private static CredentialScope createScope(PublicKey merchant, long terminalId) {
        return new CredentialScope(merchant, terminalId == GatewayCredential.ALL_TERMINALS ? null : terminalId);
    }

    private static <T> void setMembership(Set<T> set, T element, boolean isMember) {
        if (isMember) {
            set.add(element);
        } else {
            set.remove(element);
        }
    }

    private byte[] deriveSecret(String label, String subject) {
        return mac.doFinal((label + "\0" + subject).getBytes(StandardCharsets.UTF_8));
    }

    private GatewayCredential issueCredential(PublicKey merchant, long terminalId) {
        return new GatewayCredential(merchant, terminalId, Hash.fromBytes(computeToken(merchant, terminalId), 0));
    }

    private byte[] computeToken(PublicKey merchant, long terminalId) {
        message.reset().writeRaw(LABEL).write(merchant).writeLong(terminalId);
        Long revocationCount = revocationCounts.get(createScope(merchant, terminalId));
        if (revocationCount != null) {
            message.writeVarint(revocationCount);
        }
        mac.update(message.getBuffer(), 0, message.size());
        return mac.doFinal();
    }
}
