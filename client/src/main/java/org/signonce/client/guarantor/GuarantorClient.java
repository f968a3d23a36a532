package org.signonce.client.guarantor;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.OffsetRequest;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Calls guarantors and caches the routing table of each operator. Use it only on the environment's event loop. */
public final class GuarantorClient {
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(20);
    private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(500);

    private final Environment environment;
    private final RecentTrees trees;
    private final Map<PublicKey, OperatorRouter> routers = new HashMap<>();

    public GuarantorClient(Environment environment, NetworkDirectory directory) {
        this.environment = environment;
        this.trees = new RecentTrees(directory.parameters().networkId());
        directory.operators().forEach(this::addOperator);
    }

    /**
     * Trusts and adds an operator that joined after genesis. A known operator keeps its routing table.
     *
     * @throws IllegalArgumentException if the record has a malformed address or certificate
     */
    public void addJoinedOperator(OperatorRecord operator) {
        List<Endpoint> seeds = operator.seedAddresses().stream()
                .map(address -> Endpoint.of(operator.organization(), address))
                .toList();
        environment.getNetwork().trustOrganization(operator.organization(), operator.caCertificate());
        addOperator(new NetworkDirectory.Operator(operator.organization(), operator.key(), seeds));
    }

    private void addOperator(NetworkDirectory.Operator operator) {
        routers.computeIfAbsent(operator.key(), _ -> new OperatorRouter(environment, operator));
    }

    /** Connects to the nodes of {@code operator} and fetches its routing table, so the first payment need not. */
    public void prefetch(PublicKey operator) {
        OperatorRouter router = routers.get(operator);
        if (router != null) {
            router.refreshFromAll();
        }
    }

    /**
     * Asks {@code operator} to vote for {@code payments}. {@code callback} runs once for each reply of a shard, and each
     * payment gets exactly one outcome, at the latest after {@code timeout}. Redirects and the pause of a
     * reconfiguration are retried; a connection failure is reported at once.
     */
    public void requestVotes(
            PublicKey operator, List<Payment> payments, Duration timeout, Consumer<List<VoteOutcome>> callback) {
        OperatorRouter router = routers.get(operator);
        if (router == null) {
            List<VoteOutcome> outcomes = IntStream.range(0, payments.size())
                    .<VoteOutcome>mapToObj(index -> new VoteOutcome.Refused(index, RefusalCode.UNAVAILABLE, null))
                    .toList();
            environment.execute(() -> callback.accept(outcomes));
        } else {
            new VoteCall(environment, trees, router, payments, timeout, callback).start();
        }
    }

    /**
     * Returns the end of the highest range that {@code operator} claims to have recorded for each lock of {@code
     * request}, or 0 for a lock that it has not seen. Retries until {@code timeout}.
     */
    public void getOffsets(
            PublicKey operator, OffsetRequest request, Duration timeout, Consumer<CallResult<List<Long>>> callback) {
        OperatorRouter router = routers.get(operator);
        if (router == null) {
            environment.execute(() ->
                    callback.accept(new CallResult.Failure<>(ErrorCode.NOT_FOUND, "unknown operator " + operator)));
            return;
        }
        Backoff backoff = new Backoff(FIRST_RETRY_DELAY, MAX_RETRY_DELAY, environment.getRandom());
        sendOffsetRequest(router, request, environment.getMonotonicMillis() + timeout.toMillis(), backoff, callback);
    }

    private void sendOffsetRequest(
            OperatorRouter router,
            OffsetRequest request,
            long deadlineMillis,
            Backoff backoff,
            Consumer<CallResult<List<Long>>> callback) {
        Endpoint endpoint = router.getEndpoint(router.findShardIndex(request.partitionKey()));
        Duration timeout = Duration.ofMillis(Math.max(1, deadlineMillis - environment.getMonotonicMillis()));
        environment.getNetwork().call(endpoint, GuarantorMethods.GET_OFFSETS, request, timeout, result -> {
            if (result instanceof CallResult.Success<List<Long>>(List<Long> offsets)) {
                String mismatch = "expected %d offsets, got %d"
                        .formatted(request.lockIds().size(), offsets.size());
                boolean complete = offsets.size() == request.lockIds().size();
                callback.accept(complete ? result : new CallResult.Failure<>(ErrorCode.MALFORMED, mismatch));
                return;
            }
            router.refresh();
            Duration delay = backoff.nextDelay();
            if (environment.getMonotonicMillis() + delay.toMillis() < deadlineMillis) {
                environment.schedule(
                        delay, () -> sendOffsetRequest(router, request, deadlineMillis, backoff, callback));
            } else {
                callback.accept(result);
            }
        });
    }
}
