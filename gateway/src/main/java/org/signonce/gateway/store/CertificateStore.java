package org.signonce.gateway.store;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.signonce.client.receiver.CertificateRequest;
import org.signonce.client.receiver.CollectionResult;
import org.signonce.client.receiver.LedgerTimeBound;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;

/** Writes certificates to the certificate outbox, as one bundle per ledger partition. */
public final class CertificateStore {
    private final Environment environment;
    private final NetworkDirectory directory;
    private final Outbox outbox;
    private final LedgerTimeBound timeBound;
    private final BooleanSupplier permitsCompactBundles;

    /** What has become of a certificate. */
    public enum Result {
        /** It is on the disks of two gateways. */
        DURABLE,
        /** It may be settled, and may be lost. */
        UNCERTAIN
    }

    public CertificateStore(
            Environment environment,
            NetworkDirectory directory,
            Outbox outbox,
            LedgerTimeBound timeBound,
            BooleanSupplier permitsCompactBundles) {
        this.environment = environment;
        this.directory = directory;
        this.outbox = outbox;
        this.timeBound = timeBound;
        this.permitsCompactBundles = permitsCompactBundles;
    }

    /**
     * Stores the certificates of {@code requests}. For each bundle, {@code callback}
     * receives its requests and their result.
     */
    public <T extends CertificateRequest> void storeCertificates(
            List<CollectionResult.Certified<T>> requests, BiConsumer<List<T>, Result> callback) {
        Map<Integer, List<CollectionResult.Certified<T>>> requestsByPartition = new TreeMap<>();
        for (CollectionResult.Certified<T> request : requests) {
            int partition = directory.getLedgerPartitionIndex(
                    request.certificate().spend().partitionKey());
            requestsByPartition
                    .computeIfAbsent(partition, _ -> new ArrayList<>())
                    .add(request);
        }
        requestsByPartition.forEach((partition, results) -> storeBundle(partition, results, callback));
    }

    private <T extends CertificateRequest> void storeBundle(
            int partition, List<CollectionResult.Certified<T>> results, BiConsumer<List<T>, Result> callback) {
        List<T> bundled =
                results.stream().map(CollectionResult.Certified::request).toList();
        List<Certificate> certificates =
                results.stream().map(CollectionResult.Certified::certificate).toList();
        boolean isCompact = permitsCompactBundles.getAsBoolean();
        environment.offloadIfLarge(
                certificates.size(),
                () -> new CertificateBundle(certificates).encode(isCompact),
                bundle -> outbox.append(
                        partition,
                        getTimeBoundMillis(),
                        bundle,
                        isDurable -> callback.accept(bundled, isDurable ? Result.DURABLE : Result.UNCERTAIN)));
    }

    public boolean isWritable() {
        return outbox.isWritable();
    }

    /** Returns how long the oldest certificate has waited for the ledger's receipt. */
    public long getBacklogAgeMillis() {
        return outbox.getBacklogAgeMillis(getTimeBoundMillis());
    }

    /** Returns a record without certificates, which a peer stores and acknowledges at once. */
    public OutboxRecord createEmptyRecord() {
        return outbox.createFinishedRecord(getTimeBoundMillis(), new CertificateBundle(List.of()).encode());
    }

    private long getTimeBoundMillis() {
        return timeBound.getBoundMillis().orElse(0);
    }
}
