package org.signonce.gateway.admission;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.protocol.api.gateway.AdvisedOutcomes;

/**
 * The admission rule for one committee: <em>a payment starts if its predicted latency fits into the time that it has left.</em> The
 * {@link LatencyModel} predicts it from the vote rounds, in which the guarantors or this gateway's workers can be the bottleneck. After
 * its quorum a payment waits for other gateways, which a refusal would not make faster. That time therefore counts only while this
 * gateway's own event loop is saturated. See
 * journal/decisions/admission-rule.md.
 */
public final class CommitteeLoad {
    /** A delay of this share of the deadline shows a queue. */
    static final double MAX_QUEUEING_SHARE = 0.2;

    /** The rest of a payment's time is for the variance, the other gateways and the reply. */
    private static final double USABLE_TIME_SHARE = 0.7;

    /**
     * A saturated event loop also delays the reply, and the latency varies more. Its queues may then take this share of a payment's time, on
     * top of the latency that distance causes. Without that addition, a distant committee would exceed the limit at any load.
     */
    private static final double SATURATED_QUEUEING_SHARE = 0.45;

    /** At a mean latency of this share of the deadline, payments begin to miss it. */
    private static final double LATE_SHARE = 0.8;

    /** A request's wait for this process repeats at each of a payment's later steps. */
    private static final int EVENT_LOOP_STEPS = 8;

    /** Of those, the request's and the reply's are not part of a payment's measured latency. */
    private static final int SOCKET_STEPS = 2;

    /** A batch that has run for this many deadlines waits for a lost message, and no longer counts as running. */
    private static final int ABANDONED_DEADLINES = 2;

    /** This share of the running payments may be overdue without a queue, for example because of a conflict. */
    private static final double STRAGGLER_SHARE = 0.02;

    /** The running payments form at least this many batches. A single one would leave each stage idle most of the time. */
    private static final int MIN_BATCHES = 3;

    /** A flooding client always has newer payments, which would overtake another client's once that has waited. */
    private static final double MINORITY_LIMIT_FACTOR = 1.25;

    private static final int STARVED_DIVISOR = 4;
    private static final double LATE_BATCH_FACTOR = 1.5;

    /** For this long after a payment with a tap's timeout, longer timeouts must not build a queue that would fail taps. */
    private static final long TAP_MEMORY_MILLIS = 10_000;

    /** The fixed cost of a batch grows with the number of votes, so its interval does too. */
    private static final long INTERVAL_MICROS_PER_VOTE = 1_000;

    /** The longest interval, as a share of the taps' timeout. */
    private static final double MAX_INTERVAL_SHARE = 0.2;

    /** A queue delays every round. One that exceeds the floor by at most this share of the taps' timeout shows that the others wait for slow operators instead. */
    private static final double PROMPT_EXCESS_SHARE = 0.13;

    private static final double TIMEOUT_GAIN = 0.05;

    /** The decision on each waiting payment, in the order of arrival. */
    public record Selection<T>(List<T> started, List<T> waiting, List<T> refused) {}

    /** Payments that started together. */
    static final class Batch {
        private final List<Permit> permits = new ArrayList<>();
        private final long startMillis;
        private int votingCount;
        private int votingCountAtStart;
        private int storingCountAtStart;
        private boolean isAbandoned;

        private Batch(long startMillis) {
            this.startMillis = startMillis;
        }
    }

    final LoadAdvisor advisor = new LoadAdvisor();

    private final GatewayConfig config;
    private final EventLoopLoad eventLoop;

    /** From a payment's start to its quorum. */
    private final LatencyModel voteModel = new LatencyModel();

    /** From a payment's start to its end. */
    private final LatencyModel paymentModel = new LatencyModel();

    private final ClientLimiter votingPayments = new ClientLimiter();
    private final ArrayDeque<Batch> runningBatches = new ArrayDeque<>();
    private int storingCount;
    private double meanTimeoutMillis;
    private long lastBatchMillis;
    private long modelExpiryMillis = Long.MIN_VALUE;
    private long limitingUntilMillis = Long.MIN_VALUE;
    private long dominatedUntilMillis = Long.MIN_VALUE;
    private long promptUntilMillis = Long.MIN_VALUE;
    private long tapsUntilMillis = Long.MIN_VALUE;

    CommitteeLoad(GatewayConfig config, EventLoopLoad eventLoop, long nowMillis) {
        this.config = config;
        this.lastBatchMillis = nowMillis;
        this.meanTimeoutMillis = config.deadlineMillis();
        this.eventLoop = eventLoop;
    }

    /**
     * Applies the rule to {@code waiting}, oldest first. A payment that has waited has less time left, so it starts only behind fewer
     * others: a short backlog drains in order, and in an overload the newest payments start.
     */
    public <T> Selection<T> selectPayments(List<T> waiting, Function<T, Permit> getPermit, long nowMillis) {
        // Without a queue, the throughput is the demand and not the capacity, so the prediction would be too high.
        removeEndedBatches(nowMillis);
        long excessAgeMillis = computeOldestAgeMillis(nowMillis) - getVoteFloorMillis();
        boolean hasQueue = eventLoop.isSaturated(nowMillis)
                || (nowMillis >= promptUntilMillis
                        && (isLimiting(nowMillis) || excessAgeMillis > MAX_QUEUEING_SHARE * config.deadlineMillis()));
        double minLatencyMillis = computeMinLatencyMillis(nowMillis);
        double minWaitingMillis =
                Math.max(selectModel(nowMillis).getMeanLatencyMillis(), 2 * MAX_INTERVAL_SHARE * meanTimeoutMillis);
        var selection = new Selection<T>(new ArrayList<>(waiting.size()), new ArrayList<>(), new ArrayList<>());
        var batch = new Batch(nowMillis);
        int earlierCount = votingPayments.getTotalCount();
        for (T payment : waiting) {
            Permit permit = getPermit.apply(payment);
            long remainingMillis = permit.deadlineMillis - nowMillis;
            if (permit.request.timeoutMillis() <= config.deadlineMillis()) {
                tapsUntilMillis = nowMillis + TAP_MEMORY_MILLIS;
            }
            int limit = hasQueue ? computeLimit(remainingMillis, earlierCount, nowMillis) : Integer.MAX_VALUE;
            if (nowMillis < dominatedUntilMillis && !votingPayments.isDominant(permit)) {
                limit = (int) (MINORITY_LIMIT_FACTOR * limit);
            }
            if (remainingMillis <= minLatencyMillis) {
                selection.refused.add(payment);
            } else if (votingPayments.tryAcquire(permit, limit)) {
                permit.batch = batch;
                batch.permits.add(permit);
                selection.started.add(payment);
            } else {
                limitingUntilMillis = permit.isRetry(config.deadlineMillis())
                        ? limitingUntilMillis
                        : nowMillis + config.deadlineMillis();
                dominatedUntilMillis = votingPayments.isDominant(permit) ? limitingUntilMillis : dominatedUntilMillis;
                (remainingMillis <= minWaitingMillis ? selection.refused : selection.waiting).add(payment);
            }
        }
        batch.votingCount = batch.permits.size();
        batch.votingCountAtStart = votingPayments.getTotalCount();
        batch.storingCountAtStart = storingCount;
        runningBatches.addLast(batch);
        lastBatchMillis = nowMillis;
        return selection;
    }

    /**
     * Returns the time between two batches: the configured one, doubled while that stays within the cost of {@code voteCount} votes or the
     * queueing delay. Queues show that CPU time is short, and larger batches need less of it.
     */
    public long computeBatchIntervalMicros(int voteCount, long nowMillis) {
        double costMicros =
                Math.max((double) voteCount * INTERVAL_MICROS_PER_VOTE, 1_000 * getQueueingDelayMillis(nowMillis));
        double maxMicros = 1_000 * MAX_INTERVAL_SHARE * meanTimeoutMillis;
        if (!isLimiting(nowMillis)) {
            maxMicros = Math.min(maxMicros, costMicros);
        } else if (selectModel(nowMillis).getMeanLatencyMillis() > config.deadlineMillis()) {
            // The fixed costs alone may exceed the capacity.
            maxMicros *= 2;
        }
        return doubleInterval(maxMicros);
    }

    /** Returns the time between two batches while no payment queues, which is the same at all gateways with this configuration. */
    public long computeUnloadedIntervalMicros(int voteCount) {
        return doubleInterval(Math.min(
                (double) voteCount * INTERVAL_MICROS_PER_VOTE, 1_000 * MAX_INTERVAL_SHARE * config.deadlineMillis()));
    }

    private long doubleInterval(double maxMicros) {
        long intervalMicros = config.batchIntervalMicros();
        while (intervalMicros > 0 && 2 * intervalMicros <= maxMicros) {
            intervalMicros *= 2;
        }
        return intervalMicros;
    }

    /** Returns whether the rule has recently held a payment back. */
    boolean isLimiting(long nowMillis) {
        return nowMillis < limitingUntilMillis;
    }

    /** Returns the part of a payment's latency that fewer payments would remove. */
    double getQueueingDelayMillis(long nowMillis) {
        // The advice keeps the event loop just below saturation.
        boolean isLoopBusy = eventLoop.isBusy(nowMillis) || advisor.getAdmitPercent() < AdvisedOutcomes.ADMIT_ALL;
        return getVoteDelayMillis(nowMillis)
                + (isLoopBusy ? EVENT_LOOP_STEPS * eventLoop.getExcessWaitMillis(nowMillis) : 0);
    }

    /**
     * Returns the delay by which the advice steers. A wait in the sockets does not repeat at a payment's later steps, so while terminals are
     * advised, the latency that payments really have bounds the {@linkplain #getQueueingDelayMillis estimate}.
     */
    double getAdviceDelayMillis(long nowMillis) {
        double delayMillis = getQueueingDelayMillis(nowMillis);
        if (advisor.getAdmitPercent() == AdvisedOutcomes.ADMIT_ALL
                || paymentModel.getMinLatencyMillis() == Long.MAX_VALUE) {
            return delayMillis;
        }
        // A mean is about twice a standing delay.
        double measuredMillis = Math.max(
                (paymentModel.getMeanLatencyMillis() - paymentModel.getMinLatencyMillis()) / 2,
                getVoteDelayMillis(nowMillis));
        return Math.min(delayMillis, measuredMillis + SOCKET_STEPS * eventLoop.getExcessWaitMillis(nowMillis));
    }

    private long getVoteFloorMillis() {
        return Math.min(voteModel.getMinLatencyMillis(), config.deadlineMillis() / 3);
    }

    private double getVoteDelayMillis(long nowMillis) {
        return nowMillis < modelExpiryMillis
                ? Math.max(0, voteModel.getStandingLatencyMillis(nowMillis) - voteModel.getMinLatencyMillis())
                : 0;
    }

    /** Returns the part of the vote rounds' mean latency that exceeds the lowest one. Bursts of other work raise it without a standing queue. */
    double getMeanVoteDelayMillis(long nowMillis) {
        return nowMillis < modelExpiryMillis ? voteModel.getMeanLatencyMillis() - voteModel.getMinLatencyMillis() : 0;
    }

    void recordQuorum(Permit permit, long nowMillis) {
        Batch batch = permit.batch;
        if (batch != null && !permit.isCertified) {
            permit.isCertified = true;
            recordLatency(voteModel, batch, batch.votingCountAtStart, nowMillis);
            if (advisor.getAdmitPercent() == AdvisedOutcomes.ADMIT_ALL && !eventLoop.isSaturated(nowMillis)) {
                voteModel.raiseFloor(nowMillis, (long) (meanTimeoutMillis / 3));
            }
            if (nowMillis - batch.startMillis <= getVoteFloorMillis() + PROMPT_EXCESS_SHARE * meanTimeoutMillis) {
                promptUntilMillis = nowMillis + (long) (meanTimeoutMillis / 3);
            }
            stopVoting(permit, batch);
            storingCount++;
        }
    }

    void finishPayment(Permit permit, long nowMillis) {
        Batch batch = permit.batch;
        if (batch == null) {
            return;
        }
        if (permit.isCertified) {
            recordLatency(paymentModel, batch, batch.votingCountAtStart + batch.storingCountAtStart, nowMillis);
            storingCount--;
        } else {
            stopVoting(permit, batch);
        }
        if (!permit.isRetry(config.deadlineMillis())) {
            int timeoutMillis = Math.min(permit.request.timeoutMillis(), config.deadlineMillis());
            meanTimeoutMillis += TIMEOUT_GAIN * (timeoutMillis - meanTimeoutMillis);
        }
        permit.batch = null;
    }

    private void recordLatency(LatencyModel model, Batch batch, int runningCount, long nowMillis) {
        long maxLatencyMillis = (long) ABANDONED_DEADLINES * config.deadlineMillis();
        model.recordPayment(
                nowMillis,
                Math.min(nowMillis - batch.startMillis, maxLatencyMillis),
                runningCount,
                LATE_SHARE * meanTimeoutMillis);
        modelExpiryMillis = nowMillis + maxLatencyMillis;
    }

    private void stopVoting(Permit permit, Batch batch) {
        if (!batch.isAbandoned) {
            votingPayments.free(permit);
        }
        if (--batch.votingCount == 0) {
            batch.permits.clear();
        }
    }

    /** Returns the time that a payment needs at least. The cap and the expiry let payments start that can lower it. */
    private double computeMinLatencyMillis(long nowMillis) {
        long latencyMillis = eventLoop.isSaturated(nowMillis)
                ? paymentModel.getStandingLatencyMillis(nowMillis)
                : paymentModel.getMinLatencyMillis();
        return nowMillis < modelExpiryMillis && latencyMillis != Long.MAX_VALUE
                ? Math.min((double) latencyMillis, USABLE_TIME_SHARE * config.deadlineMillis())
                : 0;
    }

    /** Returns the model of the stages that the bottleneck can delay. A saturated event loop delays all of them. */
    private LatencyModel selectModel(long nowMillis) {
        return eventLoop.isSaturated(nowMillis) ? paymentModel : voteModel;
    }

    /** Returns the number of voting payments below which one with {@code remainingMillis} may start. */
    private int computeLimit(long remainingMillis, int earlierCount, long nowMillis) {
        LatencyModel model = selectModel(nowMillis);
        long usableMillis =
                nowMillis < tapsUntilMillis ? Math.min(remainingMillis, config.deadlineMillis()) : remainingMillis;
        double maxLatencyMillis = USABLE_TIME_SHARE * usableMillis;
        if (eventLoop.isSaturated(nowMillis)) {
            maxLatencyMillis = Math.min(
                    maxLatencyMillis, (double) model.getMinLatencyMillis() + SATURATED_QUEUEING_SHARE * usableMillis);
        }
        int limit = model.predictRunningCount(maxLatencyMillis);
        // A batch that starts late holds the payments of a longer time.
        int maxBatchSize = Math.max(
                Math.ceilDiv(limit, MIN_BATCHES),
                model.predictRunningCount(
                        LATE_BATCH_FACTOR * (double) Math.min(nowMillis - lastBatchMillis, usableMillis)));
        int minLimit = (int) Math.ceilDiv(config.minPaymentsInFlight() * usableMillis, config.deadlineMillis());
        if (nowMillis < Math.min(tapsUntilMillis, modelExpiryMillis)
                && model.getMeanLatencyMillis() > USABLE_TIME_SHARE * config.deadlineMillis()) {
            // On a starved network even the least number of payments can be too many.
            minLimit = Math.ceilDiv(minLimit, STARVED_DIVISOR);
        }
        int otherCount = eventLoop.isSaturated(nowMillis) ? storingCount : 0;
        return Math.min(Math.max(minLimit, limit) - otherCount, Math.max(minLimit, earlierCount + maxBatchSize));
    }

    /** Returns the age of the oldest running payment after the {@link #STRAGGLER_SHARE}. */
    private long computeOldestAgeMillis(long nowMillis) {
        int stragglerCount = (int) (STRAGGLER_SHARE * votingPayments.getTotalCount());
        for (Batch batch : runningBatches) {
            stragglerCount -= batch.votingCount;
            if (stragglerCount < 0) {
                return nowMillis - batch.startMillis;
            }
        }
        return 0;
    }

    /** Removes the finished and the abandoned batches that precede the oldest running one. */
    private void removeEndedBatches(long nowMillis) {
        while (!runningBatches.isEmpty()) {
            Batch batch = runningBatches.getFirst();
            long ageMillis = nowMillis - batch.startMillis;
            if (batch.votingCount > 0 && ageMillis < (long) ABANDONED_DEADLINES * config.deadlineMillis()) {
                return;
            }
            runningBatches.removeFirst().isAbandoned = true;
            batch.permits.stream()
                    .filter(permit -> permit.batch != null && !permit.isCertified)
                    .forEach(votingPayments::free);
        }
    }
}
