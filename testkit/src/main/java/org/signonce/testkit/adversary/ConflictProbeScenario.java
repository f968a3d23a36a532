package org.signonce.testkit.adversary;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.testkit.report.FaultEvent;
import org.signonce.testkit.workload.CheatingSpec;

/**
 * Reveals lost sign-once records, which honest traffic cannot. Every honest guarantor signs a steady stream of spends.
 * Each signer later gets a conflicting spend: after a fixed delay, when a fault that began at about that time has
 * healed, and at the end of the run.
 */
final class ConflictProbeScenario extends PeriodicScenario {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(30);
    private static final long FAULT_WINDOW_MILLIS = 2_000;
    private static final int MAX_RETAINED_ROUNDS = 50_000;
    private static final int PROBES_PER_CALL = 256;

    private record SignedCoins(Coins coins, MemberSet voters) {}

    private record Round(long timeMillis, List<SignedCoins> signed) {}

    private final CheatingSpec.Probes spec;
    private volatile @Nullable ProbeAttack probeAttack;

    ConflictProbeScenario(CheatingSpec.Probes spec) {
        super("conflict_probes", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        ProbeAttack created = new ProbeAttack(attacker, CoinPool.fundLastingLocks(attacker, 1));
        probeAttack = created;
        return created;
    }

    @Override
    boolean runsDuringWarmup() {
        return true;
    }

    @Override
    public void onFaultHealed(FaultEvent fault) {
        long faultStartMillis =
                System.currentTimeMillis() - (long) (1_000 * (fault.endSeconds() - fault.startSeconds()));
        ProbeAttack running = Objects.requireNonNull(probeAttack);
        startRound(() -> running.probeSignedBetween(
                faultStartMillis - FAULT_WINDOW_MILLIS, faultStartMillis + FAULT_WINDOW_MILLIS));
    }

    private final class ProbeAttack implements Attack {
        private final Attacker attacker;
        private final CoinPool pool;
        private final Deque<Round> rounds = new ArrayDeque<>();

        ProbeAttack(Attacker attacker, CoinPool pool) {
            this.attacker = attacker;
            this.pool = pool;
        }

        @Override
        public void runRound(int attemptCount) throws InterruptedException {
            long timeMillis = System.currentTimeMillis();
            List<Coins> coinsList = pool.allocateCoins(attemptCount);
            List<CertificateBuilder> builders = coinsList.stream()
                    .map(coins -> attacker.createBuilder(coins, attacker.getHonestMembers(coins.getCommitteeId())))
                    .toList();
            attacker.getVoteCollector().collectVotes(builders);
            List<SignedCoins> signed = IntStream.range(0, attemptCount)
                    .mapToObj(index -> new SignedCoins(
                            coinsList.get(index), builders.get(index).getVoters()))
                    .toList();
            retainRound(new Round(timeMillis, signed));
            Thread.sleep(spec.delayMillis());
            sendProbes(signed);
        }

        @Override
        public void finishAttack() throws InterruptedException {
            probeSignedBetween(0, Long.MAX_VALUE);
        }

        void probeSignedBetween(long startMillis, long endMillis) throws InterruptedException {
            List<SignedCoins> signed;
            synchronized (rounds) {
                signed = rounds.stream()
                        .filter(round -> round.timeMillis() >= startMillis && round.timeMillis() <= endMillis)
                        .flatMap(round -> round.signed().stream())
                        .toList();
            }
            // One deadline for all calls, so that an operator that stays down does not multiply the timeout.
            long deadlineNanos = System.nanoTime() + PROBE_TIMEOUT.toNanos();
            for (int start = 0;
                    start < signed.size() && System.nanoTime() - deadlineNanos < 0;
                    start += PROBES_PER_CALL) {
                sendProbes(signed.subList(start, Math.min(signed.size(), start + PROBES_PER_CALL)));
            }
        }

        private void retainRound(Round round) {
            synchronized (rounds) {
                rounds.addLast(round);
                if (rounds.size() > MAX_RETAINED_ROUNDS) {
                    rounds.removeFirst();
                }
            }
        }

        private void sendProbes(List<SignedCoins> signed) throws InterruptedException {
            List<CertificateBuilder> probes = signed.stream()
                    .map(original -> attacker.createBuilder(drawOverlap(original.coins()), original.voters()))
                    .toList();
            attacker.getVoteCollector().collectAllAnswers(probes, PROBE_TIMEOUT);
            for (CertificateBuilder probe : probes) {
                byte[] spend = probe.getPayment().spend().encode();
                MemberSet answeredMembers = probe.getVoters().union(probe.getConflictMembers());
                List<PublicKey> voters = probe.listOperators(probe.getVoters());
                for (PublicKey operator : probe.listOperators(answeredMembers)) {
                    attacker.getHistory()
                            .recordProbe(
                                    spend, operator.encode(), voters.contains(operator), System.currentTimeMillis());
                }
                attacker.addCount("conflict_probes", answeredMembers.size());
                attacker.addCount(
                        "conflict_probes.unanswered",
                        probe.getUnansweredMembers().size());
            }
        }

        /** Returns the same range, its first coin, or a range that shares only its last coin. */
        private Coins drawOverlap(Coins coins) {
            return switch (attacker.getRandom().nextInt(3)) {
                case 0 -> coins;
                case 1 -> coins.withRange(coins.offset(), 1);
                default -> coins.withRange(coins.offset() + coins.amount() - 1, coins.amount());
            };
        }
    }
}
