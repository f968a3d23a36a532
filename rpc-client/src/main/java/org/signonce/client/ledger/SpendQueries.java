package org.signonce.client.ledger;

import java.util.List;
import java.util.function.Consumer;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.CertificateBundle;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.ReversalStatus;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.api.ledger.SpendVerdict;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

/** The queries of {@link LedgerClient} that take any number of spends and return one result for each. */
final class SpendQueries {
    private final Environment environment;
    private final NetworkParameters parameters;
    private final LedgerRouting routing;
    private final PrimaryCaller caller;

    SpendQueries(Environment environment, LedgerRouting routing, PrimaryCaller caller) {
        this.environment = environment;
        this.parameters = routing.directory().parameters();
        this.routing = routing;
        this.caller = caller;
    }

    void getSpendStatuses(List<Spend> spends, Consumer<CallResult<List<SpendStatus>>> callback) {
        new PartitionedCall<Spend, SpendStatus>(
                        spends,
                        _ -> 1,
                        LedgerMethods.MAX_QUERY_ITEMS,
                        (partition, chunk, onAnswered) ->
                                caller.call(partition, LedgerMethods.GET_SPEND_STATUSES, chunk, onAnswered),
                        callback)
                .start(environment, routing::getSpendPartition);
    }

    void getSpendDetails(List<Spend> spends, Consumer<CallResult<List<SpendDetails>>> callback) {
        new PartitionedCall<Spend, SpendDetails>(
                        spends,
                        _ -> 1,
                        LedgerMethods.MAX_QUERY_ITEMS,
                        (partition, chunk, onAnswered) ->
                                caller.call(partition, LedgerMethods.GET_SPEND_DETAILS, chunk, onAnswered),
                        callback)
                .start(environment, routing::getSpendPartition);
    }

    void getSpendVerdicts(List<SignedSpend> spends, Consumer<CallResult<List<SpendVerdict>>> callback) {
        new PartitionedCall<SignedSpend, SpendVerdict>(
                        spends,
                        _ -> 1,
                        LedgerMethods.MAX_QUERY_ITEMS,
                        (partition, chunk, onAnswered) ->
                                caller.call(partition, LedgerMethods.GET_SPEND_VERDICTS, chunk, onAnswered),
                        callback)
                .start(environment, signed -> routing.getSpendPartition(signed.spend()));
    }

    void proveReversals(List<Spend> spends, Consumer<CallResult<List<ReversalStatus>>> callback) {
        new PartitionedCall<Spend, ReversalStatus>(
                        spends, _ -> 1, LedgerMethods.MAX_PROVEN_SPENDS, this::fetchReversalProofs, callback)
                .start(environment, routing::getSpendPartition);
    }

    void findConflicts(List<Spend> spends, Consumer<CallResult<List<List<Certificate>>>> callback) {
        new PartitionedCall<Spend, List<Certificate>>(
                        spends,
                        _ -> 1,
                        // The conflicts of this many spends fit in a response, even in the widest committee.
                        LedgerMethods.MAX_QUERY_ITEMS / 8,
                        (partition, chunk, onAnswered) -> caller.call(
                                partition,
                                LedgerMethods.FIND_CONFLICTS,
                                chunk,
                                result -> onAnswered.accept(result.map(bundle -> matchConflicts(chunk, bundle)))),
                        callback)
                .start(environment, routing::getSpendPartition);
    }

    private void fetchReversalProofs(
            int partition, List<Spend> spends, Consumer<CallResult<List<ReversalStatus>>> callback) {
        caller.call(
                partition,
                LedgerMethods.PROVE_REVERSALS,
                spends,
                result ->
                        callback.accept(PrimaryCaller.requireValid(result, signed -> signed.verify(parameters, spends))
                                .map(signed -> signed.matchProofs(spends))));
    }

    private static List<List<Certificate>> matchConflicts(List<Spend> spends, CertificateBundle bundle) {
        return spends.stream()
                .map(spend -> bundle.certificates().stream()
                        .filter(found -> found.spend().conflictsWith(spend))
                        .toList())
                .toList();
    }
}
