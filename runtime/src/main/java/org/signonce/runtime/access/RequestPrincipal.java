package org.signonce.runtime.access;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.access.AccessPolicy;
import org.signonce.protocol.access.Principal;
import org.signonce.protocol.access.SignedQuery;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.tls.CertificateAuthority;

/**
 * The roles of one request's sender.
 *
 * @param organization the issuer of the sender's certificate, or null without one
 * @param name the common name in that certificate
 * @param proof the verified key proof, or null without one
 * @param ownedLockIds the IDs of the locks in {@code proof} that its key owns
 */
record RequestPrincipal(
        NetworkDirectory directory,
        AccessPolicy policy,
        LedgerFacts facts,
        @Nullable String organization,
        @Nullable String name,
        @Nullable SignedQuery proof,
        Set<Hash> ownedLockIds)
        implements Principal {
    @Override
    public boolean hasKeyProof() {
        return proof != null;
    }

    @Override
    public boolean holdsKey(PublicKey key) {
        return proof != null && proof.readerKey().equals(key);
    }

    @Override
    public boolean ownsLock(Hash lockId) {
        return ownedLockIds.contains(lockId);
    }

    @Override
    public boolean isIssuer() {
        return holdsKey(directory.parameters().issuerKey());
    }

    @Override
    public boolean isAdministratorOf(String other) {
        return other.equals(organization) && CertificateAuthority.ADMINISTRATOR_NAME.equals(name);
    }

    @Override
    public boolean isAuditor() {
        return isIssuer()
                || policy.auditors().stream().anyMatch(this::holdsKey)
                || directory.ledgerPartitions().stream().anyMatch(partition -> isSameOrganization(partition.primary()));
    }

    @Override
    public boolean isMinter() {
        return proof != null && facts.isMinter(proof.readerKey());
    }

    @Override
    public boolean isWatchtower() {
        return organization != null && policy.listWatchtowerNames().contains(organization);
    }

    @Override
    public boolean isAcquirer() {
        AcquirerStatus acquirer = proof == null ? null : facts.findAcquirer(proof.readerKey());
        return isGateway() || (acquirer != null && acquirer.identityKey() != null && holdsCurrentKey(acquirer));
    }

    /** A replaced or revoked key may be stolen, so it counts only together with a gateway's certificate. */
    @Override
    public boolean isAcquirerOf(PublicKey account) {
        if (proof == null || !facts.isAcquirerKey(proof.readerKey(), account)) {
            return false;
        }
        AcquirerStatus acquirer = facts.findAcquirer(proof.readerKey());
        return isGateway() || (acquirer != null && holdsCurrentKey(acquirer));
    }

    @Override
    public @Nullable PublicKey findOperatorKey() {
        return organization == null
                ? null
                : facts.findOperatorKey(directory, organization).orElse(null);
    }

    @Override
    public List<Committee> listCommittees() {
        PublicKey operator = findOperatorKey();
        return facts.listCommittees().stream()
                .filter(committee -> operator != null && committee.operators().contains(operator))
                .toList();
    }

    private boolean holdsCurrentKey(AcquirerStatus acquirer) {
        return !acquirer.isRevoked() && holdsKey(acquirer.reversalKey());
    }

    private boolean isGateway() {
        return directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .anyMatch(this::isSameOrganization);
    }

    private boolean isSameOrganization(Endpoint node) {
        return node.organization().equals(organization);
    }
}
