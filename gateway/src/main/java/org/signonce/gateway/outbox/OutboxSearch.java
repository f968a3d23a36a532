package org.signonce.gateway.outbox;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * Reads the certificate outboxes of other groups, for a spend about which they cannot be asked. An accepted certificate stays on two members
 * until the ledger has it, so reading all members but one finds it. One round runs at a time, for all queries that preceded it.
 */
public final class OutboxSearch {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ROUND_DELAY = Duration.ofMillis(20);
    private static final int MAX_WAITING_QUERIES = 1024;

    /** A longer backlog excludes nothing. */
    private static final int MAX_PAGES = 8;

    private record Query(Hash spendId, Consumer<Boolean> callback) {}

    private final Environment environment;
    private final NetworkId networkId;
    private final List<List<Endpoint>> groups;
    private final Method<OutboxCopyRequest, OutboxCopyPage> scanMethod = OutboxKind.CERTIFICATES.createCopyMethod();
    private final List<Query> waitingQueries = new ArrayList<>();
    private boolean isBusy;

    public OutboxSearch(Environment environment, NetworkId networkId, List<List<Endpoint>> groups) {
        this.environment = environment;
        this.networkId = networkId;
        this.groups = groups;
    }

    /** {@code callback} learns once, possibly inside this call, whether an accepted certificate of {@code spendId} is ruled out in every outbox. */
    public void excludeSpend(Hash spendId, Consumer<Boolean> callback) {
        if (waitingQueries.size() == MAX_WAITING_QUERIES) {
            callback.accept(false);
        } else {
            waitingQueries.add(new Query(spendId, callback));
            scheduleRound();
        }
    }

    private void scheduleRound() {
        if (!isBusy && !waitingQueries.isEmpty()) {
            isBusy = true;
            environment.schedule(ROUND_DELAY, () -> new Round().start());
        }
    }

    private List<Hash> listSpendIds(OutboxCopyPage page) {
        return page.records().stream()
                .flatMap(record -> CertificateBundle.readSpends(new ByteReader(networkId, record.payload())).stream())
                .map(SignedSpend::id)
                .toList();
    }

    /** One scan of each gateway. */
    private final class Round {
        private final List<Query> queries = List.copyOf(waitingQueries);
        private final Set<Hash> unseenIds = new HashSet<>();
        private final Set<Endpoint> scannedGateways = new HashSet<>();
        private final Set<Endpoint> awaitedGateways = new HashSet<>();
        private boolean isFinished;

        void start() {
            waitingQueries.clear();
            queries.forEach(query -> unseenIds.add(query.spendId));
            groups.forEach(awaitedGateways::addAll);
            groups.stream().flatMap(List::stream).forEach(gateway -> requestPage(gateway, 0, 0, 1));
            finishIfDecided();
        }

        private void requestPage(Endpoint gateway, long incarnation, long position, int pageCount) {
            var request = new OutboxCopyRequest(incarnation, position, new RecordIdSet(0));
            environment.getNetwork().call(gateway, scanMethod, request, CALL_TIMEOUT, result -> {
                switch (result) {
                    case CallResult.Success<OutboxCopyPage>(OutboxCopyPage page) ->
                        environment.offload(() -> listSpendIds(page), spendIds -> {
                            spendIds.forEach(unseenIds::remove);
                            if (page.isLast() || pageCount == MAX_PAGES || isFinished) {
                                finishScan(gateway, page.isLast() && !page.isDiskNew());
                            } else {
                                requestPage(gateway, page.incarnation(), page.nextPosition(), pageCount + 1);
                            }
                        });
                    // The search is off for a gateway that lacks the method.
                    case CallResult.Failure<OutboxCopyPage> failure ->
                        finishScan(gateway, failure.code() == ErrorCode.UNKNOWN_METHOD);
                }
            });
        }

        private void finishScan(Endpoint gateway, boolean isComplete) {
            awaitedGateways.remove(gateway);
            if (isComplete) {
                scannedGateways.add(gateway);
            }
            finishIfDecided();
        }

        private void finishIfDecided() {
            boolean isComplete = groups.stream()
                    .allMatch(group ->
                            group.stream().filter(scannedGateways::contains).count() >= Math.max(1, group.size() - 1));
            if (!isFinished && (isComplete || awaitedGateways.isEmpty())) {
                isFinished = true;
                queries.forEach(query -> query.callback.accept(isComplete && unseenIds.contains(query.spendId)));
                isBusy = false;
                scheduleRound();
            }
        }
    }
}
