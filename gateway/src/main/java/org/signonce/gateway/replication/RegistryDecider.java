package org.signonce.gateway.replication;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.gateway.registry.AcquirerRegistry;
import org.signonce.runtime.Environment;

/**
 * Decides a request that the acquirer's table does not record yet, so that attempts at different gateways agree: one ID has one content and one
 * outcome, and one reference has one merchant. See journal/bugs/concurrent-registry-requests.md.
 */
public record RegistryDecider(Environment environment, NameAssigner names, AcquirerRegistry registry) {
    /** A reference is reserved for a period of the wall clock, so a request that never finishes does not block it for ever. */
    private static final long RESERVATION_PERIOD_MILLIS = 300_000;

    /** This near to the end or the start of a period, the adjacent one is reserved too. It covers skewed clocks. */
    private static final long RESERVATION_MARGIN_MILLIS = 30_000;

    public enum Verdict {
        APPLY,
        REFUSE,
        ID_REUSED,
        /** Undecided, because a new reference is not reserved. The request's revocations must not wait for that. */
        APPLY_REVOCATIONS,
        UNDECIDED
    }

    /**
     * A revocation, or a limit in a request without a reference, is applied even if the home does not answer, because a stolen key
     * must not outlast an outage. A new reference never is.
     *
     * @param isRefused whether this attempt has found a cause to refuse the request. An earlier attempt's finding takes precedence
     */
    public void decideRequest(
            String requestId,
            String digest,
            List<AcquirerRegistry.Change> changes,
            boolean isRefused,
            Consumer<Verdict> callback) {
        boolean setsLimit = changes.stream().allMatch(change -> change.reference() == null)
                && changes.stream()
                        .anyMatch(change ->
                                change.maxAmount() != null && change.maxAmount().isPresent());
        boolean revokes = changes.stream().anyMatch(AcquirerRegistry.Change::isRevocation);
        Verdict fallback = !isRefused && (setsLimit || revokes) ? Verdict.APPLY : Verdict.UNDECIDED;
        names.assignNames(listReservations(isRefused ? List.of() : changes), results -> {
            if (results.containsValue(NameAssigner.Result.OTHER_VALUE)) {
                callback.accept(Verdict.UNDECIDED);
            } else if (results.containsValue(NameAssigner.Result.UNDECIDED)) {
                callback.accept(revokes ? Verdict.APPLY_REVOCATIONS : Verdict.UNDECIDED);
            } else {
                assignRequestId(requestId, digest, isRefused, fallback, callback);
            }
        });
    }

    private void assignRequestId(
            String requestId, String digest, boolean isRefused, Verdict fallback, Consumer<Verdict> callback) {
        String idName = "request " + requestId;
        String outcomeName = "outcome " + digest + " " + requestId;
        names.assignNames(new TreeMap<>(Map.of(idName, digest, outcomeName, Boolean.toString(isRefused))), results -> {
            if (results.get(idName) == NameAssigner.Result.OTHER_VALUE) {
                callback.accept(Verdict.ID_REUSED);
            } else if (results.containsValue(NameAssigner.Result.UNDECIDED)) {
                callback.accept(fallback);
            } else {
                boolean isFirstFinding = results.get(outcomeName) == NameAssigner.Result.THIS_VALUE;
                callback.accept(isRefused == isFirstFinding ? Verdict.REFUSE : Verdict.APPLY);
            }
        });
    }

    private SequencedMap<String, String> listReservations(List<AcquirerRegistry.Change> changes) {
        SequencedMap<String, String> merchantsByName = new LinkedHashMap<>();
        long nowMillis = environment.getWallMillis();
        for (AcquirerRegistry.Change change : changes) {
            String reference = registry.findNewReference(change);
            if (reference != null) {
                // A request that is not refused takes a reference that is in use only if it also removes it.
                long removalCount =
                        registry.getRemovalCount(reference) + (registry.containsReference(reference) ? 1 : 0);
                for (long millis :
                        List.of(nowMillis - RESERVATION_MARGIN_MILLIS, nowMillis + RESERVATION_MARGIN_MILLIS)) {
                    merchantsByName.put(
                            "reference " + millis / RESERVATION_PERIOD_MILLIS + " " + removalCount + " " + reference,
                            change.holder().merchant().toString());
                }
            }
        }
        return merchantsByName;
    }
}
