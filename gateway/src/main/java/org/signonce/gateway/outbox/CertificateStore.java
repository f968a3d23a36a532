package org.signonce.gateway.outbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.gateway.group.PaymentIdClaims;
import org.signonce.gateway.group.RecentSpends;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Spend;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;

/** Writes certificates to the certificate outbox, as one bundle per ledger partition. */
public final class CertificateStore {
    /** A younger outbox entry is in {@link RecentSpends}. */
    private static final long MAX_REMEMBERED_BACKLOG_MILLIS = 1_000;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final Outbox outbox;
    private final LedgerTimeBound timeBound;
    private final RecentSpends recentSpends;

    /** What has become of a certificate. */
    public enum Result {
        /** It is on the disks of two gateways. */
        DURABLE,
        /** It may be settled, and may be lost. */
        UNCERTAIN,
        /** Every peer has assigned its payment ID otherwise, and no outbox holds it. */
        DISCARDED
    }

    public CertificateStore(
            Environment environment,
            NetworkDirectory directory,
            Outbox outbox,
            LedgerTimeBound timeBound,
            RecentSpends recentSpends) {
        this.environment = environment;
        this.directory = directory;
        this.outbox = outbox;
        this.timeBound = timeBound;
        this.recentSpends = recentSpends;
    }

    /**
     * Stores the certificates of {@code requests}. For each bundle, {@code callback}
     * receives its requests and their result.
     *
     * @param claimsPaymentId selects the requests that need their payment ID on two gateways. This one must have assigned it.
     */
    public <T extends CertificateRequest> void storeCertificates(
            List<CollectionResult.Certified<T>> requests,
            Predicate<T> claimsPaymentId,
            BiConsumer<List<T>, Result> callback) {
        Map<Integer, List<CollectionResult.Certified<T>>> requestsByPartition = new TreeMap<>();
        for (CollectionResult.Certified<T> request : requests) {
            int partition = directory.getLedgerPartitionIndex(
                    request.certificate().spend().partitionKey());
            requestsByPartition
                    .computeIfAbsent(partition, _ -> new ArrayList<>())
                    .add(request);
        }
        requestsByPartition.forEach((partition, results) -> storeBundle(partition, results, claimsPaymentId, callback));
    }

    private <T extends CertificateRequest> void storeBundle(
            int partition,
            List<CollectionResult.Certified<T>> results,
            Predicate<T> claimsPaymentId,
            BiConsumer<List<T>, Result> callback) {
        List<T> bundled = new ArrayList<>(results.size());
        List<Certificate> certificates = new ArrayList<>(results.size());
        List<Spend> claimingSpends = new ArrayList<>(results.size());
        for (CollectionResult.Certified<T> result : results) {
            bundled.add(result.request());
            certificates.add(result.certificate());
            if (claimsPaymentId.test(result.request())) {
                claimingSpends.add(result.certificate().spend());
            }
        }
        PaymentIdClaims claims = recentSpends.createClaims(claimingSpends);
        Consumer<WriteResult> onWritten = written -> {
            if (written.conflicts().isEmpty()) {
                callback.accept(bundled, written.isDurable() ? Result.DURABLE : Result.UNCERTAIN);
                return;
            }
            List<T> duplicates = new ArrayList<>();
            List<CollectionResult.Certified<T>> remaining = new ArrayList<>();
            for (CollectionResult.Certified<T> result : results) {
                if (claimsPaymentId.test(result.request())
                        && recentSpends.isContradicted(result.certificate().spend(), written.conflicts())) {
                    duplicates.add(result.request());
                } else {
                    remaining.add(result);
                }
            }
            callback.accept(duplicates, written.mayHaveCopy() ? Result.UNCERTAIN : Result.DISCARDED);
            if (!remaining.isEmpty()) {
                storeBundle(partition, remaining, claimsPaymentId, callback);
            }
        };
        environment.offloadIfLarge(
                certificates.size(),
                () -> new CertificateBundle(certificates).encode(),
                bundle -> outbox.append(partition, getTimeBoundMillis(), bundle, claims, onWritten));
    }

    /** Returns whether a durable certificate of this process may have its payment ID on this gateway only. */
    public boolean hasUncheckedClaims() {
        return outbox.hasUncheckedClaims();
    }

    public boolean isDiskStalled() {
        return outbox.isDiskStalled();
    }

    public boolean isWritable() {
        return outbox.isWritable();
    }

    /** Returns how long the oldest certificate has waited for the ledger's receipt. */
    public long getBacklogAgeMillis() {
        return outbox.getBacklogAgeMillis(getTimeBoundMillis());
    }

    /** Returns whether this gateway may hold, or may have lost, an unsettled certificate that {@link RecentSpends} does not know. */
    public boolean hasBacklog() {
        return !outbox.isRebuilt()
                || outbox.hasRecoveredEntries()
                || getBacklogAgeMillis() > MAX_REMEMBERED_BACKLOG_MILLIS;
    }

    private long getTimeBoundMillis() {
        return timeBound.getBoundMillis().orElse(0);
    }
}
