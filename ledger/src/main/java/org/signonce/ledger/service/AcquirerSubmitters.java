package org.signonce.ledger.service;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.signonce.ledger.state.command.Command;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Finds the bundles in which an acquirer submits a payment to another acquirer's merchant. A gateway takes a claim that was marked as a
 * gateway's for a payment that its acquirer has accepted, so such a bundle must not get that mark.
 */
public final class AcquirerSubmitters {
    private final Partition partition;

    /** The gateways prove their reversal key in each poll of the voided spends. No decision of the replay depends on this. */
    private final Map<PublicKey, Set<@Nullable String>> organizationsByAcquirerId = new HashMap<>();

    public AcquirerSubmitters(Partition partition) {
        this.partition = partition;
    }

    /** @param organization null for a caller without a known certificate */
    void recordKeyProof(PublicKey acquirerId, @Nullable String organization) {
        organizationsByAcquirerId
                .computeIfAbsent(acquirerId, _ -> new HashSet<>())
                .add(organization);
    }

    /** Returns whether {@code bundle} pays a merchant whose reversal key only others than {@code organization} have proven. */
    boolean isForeignToOrganization(Command.SettleCertificates bundle, @Nullable String organization) {
        return !organizationsByAcquirerId.values().stream().allMatch(holders -> holders.contains(organization))
                && paysMerchantOf(bundle, acquirerId -> {
                    Set<@Nullable String> holders = organizationsByAcquirerId.get(acquirerId);
                    return holders != null && !holders.contains(organization);
                });
    }

    /** Returns whether {@code bundle} pays a merchant of another acquirer than that of {@code reversalKey}. */
    boolean isForeignToKey(Command.SettleCertificates bundle, PublicKey reversalKey) {
        PublicKey ownId = partition.getState().getVoidedSpends().findAcquirerId(reversalKey);
        return paysMerchantOf(bundle, acquirerId -> !acquirerId.equals(ownId));
    }

    private boolean paysMerchantOf(Command.SettleCertificates bundle, Predicate<PublicKey> acquirerFilter) {
        return bundle.spends().stream()
                .map(SignedSpend::spend)
                .filter(spend -> spend.isMerchantPayment())
                .map(spend -> partition
                        .getView()
                        .findAcquirerIdOfAccount(spend.payee().key()))
                .filter(Objects::nonNull)
                .anyMatch(acquirerFilter);
    }
}
