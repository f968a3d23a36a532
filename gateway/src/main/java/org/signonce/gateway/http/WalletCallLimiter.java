package org.signonce.gateway.http;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.access.AccessMethods;
import org.signonce.protocol.access.AccessRule;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.access.AttestedCall;
import org.signonce.protocol.access.SignedQuery;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;

/** Divides between the wallet API's clients the limits that a node applies to all of them together. Used on the relay's thread. */
final class WalletCallLimiter {
    /** A node's burst for one address, and the time in which it refills. */
    private static final int MAX_RECENT_CALLS = 20_000;

    private static final Duration RATE_WINDOW = Duration.ofSeconds(10);

    /** The ledger's limits for one anonymous connection. */
    private static final int MAX_PENDING_QUERIES = 256;

    private static final int MAX_WATCH_WEIGHT = 1 << 13;
    private static final int LOCKS_PER_WEIGHT = 32;

    /** Among these, the ledger itself fails the one that would wait longest. */
    private static final Set<Integer> LONG_POLL_IDS =
            Set.of(LedgerMethods.GET_STATUS.id(), LedgerMethods.POLL_EVIDENCE.id());

    private final Environment environment;
    private final NetworkId networkId;
    private final Set<Endpoint> gateways;
    private final Map<Endpoint, WalletBudget> rateBudgetsByNode = new HashMap<>();
    private final Map<Endpoint, LedgerBudgets> ledgerBudgetsByNode = new HashMap<>();

    private record LedgerBudgets(WalletBudget queries, WalletBudget watches) {}

    private record Usage(WalletBudget budget, int amount, int waitMillis) {}

    WalletCallLimiter(Environment environment, NetworkDirectory directory) {
        this.environment = environment;
        this.networkId = directory.parameters().networkId();
        this.gateways = directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .collect(Collectors.toSet());
        directory
                .listLedgerNodes()
                .forEach(node -> ledgerBudgetsByNode.put(
                        node,
                        new LedgerBudgets(new WalletBudget(MAX_PENDING_QUERIES), new WalletBudget(MAX_WATCH_WEIGHT))));
    }

    /** Sends {@code request}, or fails it with {@code OVERLOADED} if {@code client} has used its share of {@code node}. */
    void sendCall(
            WalletClient client,
            Endpoint node,
            EncodedRequest<byte[]> request,
            Duration timeout,
            Consumer<CallResult<byte[]>> callback) {
        Usage usage = findLedgerUsage(node, request.method().id(), request.body(), 0);
        AccessRule<?, ?> rule = AccessTable.findRule(request.method());
        boolean isTerminalCall = gateways.contains(node) && rule != null && rule.kind() == AccessRule.Kind.TERMINAL;
        if ((!isTerminalCall && !tryCountCall(client, node))
                || (usage != null && !usage.budget.tryAcquire(client, usage.amount))) {
            callback.accept(new CallResult.Failure<>(
                    ErrorCode.OVERLOADED, "this client has used its share of the calls to node=" + node));
            return;
        }
        environment.getNetwork().call(node, request, timeout, result -> {
            if (usage != null) {
                Runnable free = () -> usage.budget.free(client, usage.amount);
                if (result instanceof CallResult.Failure<?> failure && failure.code() == ErrorCode.TIMEOUT) {
                    // The ledger still holds a watch.
                    environment.schedule(Duration.ofMillis(usage.waitMillis), free);
                } else {
                    free.run();
                }
            }
            callback.accept(result);
        });
    }

    private boolean tryCountCall(WalletClient client, Endpoint node) {
        WalletBudget budget = rateBudgetsByNode.computeIfAbsent(node, _ -> new WalletBudget(MAX_RECENT_CALLS));
        boolean isAcquired = budget.tryAcquire(client, 1);
        if (isAcquired) {
            environment.schedule(RATE_WINDOW, () -> {
                budget.free(client, 1);
                // An operator's routing tables can name any number of nodes.
                if (budget.getTotalUsage() == 0) {
                    rateBudgetsByNode.remove(node);
                }
            });
        }
        return isAcquired;
    }

    /** Looks inside an attestation and a key proof. Returns null for a call that needs no budget, such as a malformed one. */
    private @Nullable Usage findLedgerUsage(Endpoint node, int methodId, byte[] body, int depth) {
        LedgerBudgets budgets = ledgerBudgetsByNode.get(node);
        if (budgets == null || LONG_POLL_IDS.contains(methodId)) {
            return null;
        }
        var reader = new ByteReader(networkId, body);
        try {
            if (depth < 2 && methodId == AccessMethods.RUN_ATTESTED_CALL.id()) {
                AttestedCall call = AttestedCall.readFrom(reader);
                return findLedgerUsage(node, call.methodId(), call.body(), depth + 1);
            }
            if (depth < 2 && methodId == AccessMethods.RUN_SIGNED_QUERY.id()) {
                SignedQuery query = SignedQuery.readFrom(reader);
                return findLedgerUsage(node, query.methodId(), query.body(), depth + 1);
            }
            FundsQuery watch = methodId == LedgerMethods.WATCH_FUNDS.id() ? FundsQuery.readFrom(reader) : null;
            return watch == null || watch.waitMillis() == 0
                    ? new Usage(budgets.queries, 1, 0)
                    : new Usage(budgets.watches, 1 + watch.knownLocks().size() / LOCKS_PER_WEIGHT, watch.waitMillis());
        } catch (DecodeException | IllegalArgumentException _) {
            return null;
        }
    }
}
