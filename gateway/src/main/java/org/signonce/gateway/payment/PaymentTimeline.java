package org.signonce.gateway.payment;

import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.runtime.Environment;

/** The time that one payment has spent in each stage at this gateway. Used on the event loop. */
@SuppressWarnings("EnumOrdinal") // The ordinals only index arrays.
public final class PaymentTimeline {
    static final List<Stage> STAGES = List.of(Stage.values());

    /** The stages are consecutive, so their durations add up to the time since the request's arrival. */
    enum Stage {
        /** From the socket read to the event loop. */
        ARRIVAL,
        /** From the admission to the start of the vote batch. */
        BATCH_WAIT,
        /** The verification of the owner's signature and the lock proofs. */
        VALIDATION,
        /** From the vote request to the last required vote. */
        QUORUM,
        /** The wait for the payment ID's home after the quorum. The home is asked during {@link #QUORUM}. */
        PAYMENT_ID,
        /** Until two gateways hold the certificate durably. */
        OUTBOX,
        /** Until the transport has the outcome. */
        REPLY;

        final String label = name().toLowerCase(Locale.ROOT);
    }

    private final Environment environment;
    private final PaymentOrigin origin;
    private final long[] durationsNanos = new long[STAGES.size()];
    private Stage stage = Stage.ARRIVAL;
    private long stageStartNanos;
    private @Nullable Committee committee;
    private MemberSet lateMembers = MemberSet.EMPTY;

    PaymentTimeline(Environment environment, PaymentOrigin origin) {
        this.environment = environment;
        this.origin = origin;
        this.stageStartNanos = origin.arrivalNanos();
    }

    /** Ends the current stage. Any stage may be skipped or entered again. */
    void beginStage(Stage next) {
        long nowNanos = environment.getMonotonicNanos();
        durationsNanos[stage.ordinal()] += Math.max(0, nowNanos - stageStartNanos);
        stageStartNanos = nowNanos;
        stage = next;
    }

    void addLateMembers(Committee memberCommittee, MemberSet members) {
        committee = memberCommittee;
        lateMembers = lateMembers.union(members);
    }

    String getRequestId() {
        return PaymentOrigin.formatRequestId(origin.connectionId(), origin.arrivalNanos());
    }

    /** Returns the time in {@code measuredStage} up to the last {@link #beginStage}. */
    long getDurationNanos(Stage measuredStage) {
        return durationsNanos[measuredStage.ordinal()];
    }

    long getTotalNanos() {
        return stageStartNanos - origin.arrivalNanos();
    }

    /** Returns the public keys of the operators that outlasted the hedge delay. */
    List<String> listLateOperators() {
        Committee memberCommittee = committee;
        return memberCommittee == null
                ? List.of()
                : lateMembers.stream()
                        .mapToObj(member ->
                                memberCommittee.operators().get(member).toString())
                        .toList();
    }

    /** Returns the stages before the reply as a {@code Server-Timing} value, in milliseconds with one decimal. */
    public String formatServerTiming() {
        var text = new StringJoiner(", ");
        for (Stage endedStage : STAGES.subList(0, Stage.REPLY.ordinal())) {
            long tenthsOfMillis = (getDurationNanos(endedStage) + 50_000) / 100_000;
            text.add(endedStage.label + ";dur=" + tenthsOfMillis / 10 + "." + tenthsOfMillis % 10);
        }
        return text.toString();
    }
}
