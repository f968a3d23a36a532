package org.signonce.checker;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry;
import org.signonce.checker.wire.LedgerEntry.IdentityRegistration;
import org.signonce.checker.wire.LedgerEntry.VotingKeyRevocation;

/** Checks that only an operator's first identity key revokes its voting key, and tells from when gateways must not count that key. */
final class RevocationChecker {
    /** The time from the seal of a revocation's batch until no gateway counts the key. */
    private static final long REVOCATION_DEADLINE_MILLIS = 5_000;

    private final ReturnDeadlines seals;
    private final Findings findings;
    private final Map<Bytes32, Bytes32> identityKeysByOperator = new HashMap<>();
    private final Map<Bytes32, Long> revocationHeightsByOperator = new HashMap<>();

    RevocationChecker(ReturnDeadlines seals, Findings findings) {
        this.seals = seals;
        this.findings = findings;
    }

    /** Takes the network's entries in their order, including the copy of each partition. */
    void applyEntry(LedgerEntry entry, long height) {
        if (entry instanceof IdentityRegistration(Bytes32 operator, Bytes32 identityKey)) {
            identityKeysByOperator.putIfAbsent(operator, identityKey);
            requireIdentityKey(operator, identityKey, "was registered for", height);
        } else if (entry instanceof VotingKeyRevocation(Bytes32 signer, Bytes32 operator)) {
            revocationHeightsByOperator.putIfAbsent(operator, height);
            requireIdentityKey(operator, signer, "revoked", height);
        }
    }

    private void requireIdentityKey(Bytes32 operator, Bytes32 key, String action, long height) {
        if (!key.equals(identityKeysByOperator.get(operator))) {
            findings.addViolation(
                    Check.REVOCATION_UNAUTHORIZED,
                    "key %s %s operator %s at height=%d, but its identity key is %s",
                    key,
                    action,
                    operator,
                    height,
                    identityKeysByOperator.get(operator));
        }
    }

    /** Returns the mask of the {@code operators} whose votes must not count for a payment that is sent at {@code sendTimeMillis}. */
    long computeRevokedMask(List<Bytes32> operators, long sendTimeMillis) {
        long revokedMask = 0;
        for (var revocation : revocationHeightsByOperator.entrySet()) {
            int member = operators.indexOf(revocation.getKey());
            Long sealTimeMillis = seals.findSealTimeMillis(revocation.getValue());
            if (member >= 0
                    && sealTimeMillis != null
                    && sealTimeMillis + REVOCATION_DEADLINE_MILLIS <= sendTimeMillis) {
                revokedMask |= 1L << member;
            }
        }
        return revokedMask;
    }
}
