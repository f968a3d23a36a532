package org.signonce.ledger.service;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.query.PartitionView;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.AcquirerStatus;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.access.LedgerFacts;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives access control the state of a primary, and makes its server recognize the operators that joined after genesis. */
public final class PartitionFacts implements LedgerFacts {
    private static final Logger LOG = LoggerFactory.getLogger(PartitionFacts.class);
    private static final Duration TRUST_INTERVAL = Duration.ofMillis(500);

    private final Set<String> trustedOrganizations = new HashSet<>();
    private @Nullable Partition partition;

    /** Call it once {@code recovered} has replayed its log. */
    public void start(Environment environment, Partition recovered) {
        partition = recovered;
        trustJoinedOperators(environment);
    }

    @Override
    public boolean isRecovered() {
        return partition != null;
    }

    @Override
    public Collection<Committee> listCommittees() {
        return getView().getRegistry().listActiveCommittees();
    }

    @Override
    public List<OperatorRecord> listJoinedOperators() {
        return getView().getRegistry().describe().joinedOperators();
    }

    @Override
    public @Nullable AcquirerStatus findAcquirer(PublicKey key) {
        return getView().findAcquirer(key);
    }

    @Override
    public boolean isMinter(PublicKey key) {
        return Objects.requireNonNull(partition, "the partition is not recovered")
                .getState()
                .getSupply()
                .getMinters()
                .isActive(key);
    }

    @Override
    public boolean isAcquirerKey(PublicKey key, PublicKey account) {
        return getView().isAcquirerKey(key, account);
    }

    private void trustJoinedOperators(Environment environment) {
        for (OperatorRecord operator : listJoinedOperators()) {
            try {
                if (trustedOrganizations.add(operator.organization())) {
                    environment
                            .getNetwork()
                            .trustOrganization(
                                    new OrganizationTrust(operator.organization(), operator.caCertificate()));
                }
            } catch (IllegalArgumentException exception) {
                LOG.warn(
                        "operator {} has an invalid CA certificate: {}",
                        operator.organization(),
                        exception.getMessage());
            }
        }
        environment.schedule(TRUST_INTERVAL, () -> trustJoinedOperators(environment));
    }

    private PartitionView getView() {
        return Objects.requireNonNull(partition, "the partition is not recovered")
                .getView();
    }
}
