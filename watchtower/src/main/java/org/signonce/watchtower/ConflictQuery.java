package org.signonce.watchtower;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Asks one partition for the certificates that conflict with {@code spends}: its primary, and after a delay also its mirror, until one answers. */
final class ConflictQuery {
    private static final Duration MIRROR_DELAY = Duration.ofSeconds(1);
    private static final Duration MIRROR_TIMEOUT = Duration.ofSeconds(30);

    private final Environment environment;
    private final LedgerClient ledger;
    private final List<Spend> spends;
    private final Consumer<List<List<Certificate>>> callback;
    private boolean isAnswered;

    ConflictQuery(
            Environment environment,
            LedgerClient ledger,
            List<Spend> spends,
            Consumer<List<List<Certificate>>> callback) {
        this.environment = environment;
        this.ledger = ledger;
        this.spends = spends;
        this.callback = callback;
    }

    void start() {
        queryPrimary();
        LedgerRouting routing = ledger.getRouting();
        Endpoint mirror = routing.directory()
                .ledgerPartitions()
                .get(routing.getSpendPartition(spends.getFirst()))
                .mirror();
        if (mirror != null) {
            scheduleQuery(MIRROR_DELAY, () -> queryMirror(mirror));
        }
    }

    private void queryPrimary() {
        ledger.findConflicts(spends, result -> handleResult(result, this::queryPrimary));
    }

    /** All spends go in one call, because the mirror scans its disk for each. */
    private void queryMirror(Endpoint mirror) {
        environment
                .getNetwork()
                .call(
                        mirror,
                        LedgerMethods.FIND_CONFLICTS,
                        spends,
                        MIRROR_TIMEOUT,
                        result -> handleResult(result.map(this::matchConflicts), () -> queryMirror(mirror)));
    }

    private List<List<Certificate>> matchConflicts(CertificateBundle found) {
        return spends.stream()
                .map(spend -> found.certificates().stream()
                        .filter(certificate -> certificate.spend().conflictsWith(spend))
                        .toList())
                .toList();
    }

    private void handleResult(CallResult<List<List<Certificate>>> result, Runnable retry) {
        if (!(result instanceof CallResult.Success<List<List<Certificate>>>(var settled))) {
            scheduleQuery(LedgerLink.RETRY_DELAY, retry);
        } else if (!isAnswered) {
            isAnswered = true;
            callback.accept(settled);
        }
    }

    private void scheduleQuery(Duration delay, Runnable query) {
        environment.schedule(delay, () -> {
            if (!isAnswered) {
                query.run();
            }
        });
    }
}
