package org.signonce.gateway.outbox;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.signonce.client.receiver.CertificateRequest;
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

    public CertificateStore(
            Environment environment, NetworkDirectory directory, Outbox outbox, LedgerTimeBound timeBound) {
        this.environment = environment;
        this.directory = directory;
        this.outbox = outbox;
        this.timeBound = timeBound;
    }

    /**
     * Stores the certificates of {@code requests}, all of which must have one. For each bundle, {@code callback}
     * receives its requests and whether it became durable on two gateways.
     */
    public <T extends CertificateRequest> void storeCertificates(
            List<T> requests, BiConsumer<List<T>, Boolean> callback) {
        Map<Integer, List<T>> requestsByPartition = new TreeMap<>();
        for (T request : requests) {
            int partition = directory.getLedgerPartitionIndex(
                    request.getPayment().spend().partitionKey());
            requestsByPartition
                    .computeIfAbsent(partition, _ -> new ArrayList<>())
                    .add(request);
        }
        requestsByPartition.forEach((partition, bundled) -> {
            List<Certificate> certificates = new ArrayList<>(bundled.size());
            for (T request : bundled) {
                certificates.add(Objects.requireNonNull(request.getCertificate()));
            }
            environment.offloadIfLarge(
                    certificates.size(),
                    () -> new CertificateBundle(certificates).encode(),
                    bundle -> outbox.append(
                            partition, getTimeBoundMillis(), bundle, isDurable -> callback.accept(bundled, isDurable)));
        });
    }

    public boolean isWritable() {
        return outbox.isWritable();
    }

    /** Returns how long the oldest certificate has waited for the ledger's receipt. */
    public long getBacklogAgeMillis() {
        return outbox.getBacklogAgeMillis(getTimeBoundMillis());
    }

    private long getTimeBoundMillis() {
        return timeBound.getBoundMillis().orElse(0);
    }
}
