package org.signonce.testkit.adversary;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.SenderKind;
import org.signonce.client.terminal.TapResult;
import org.signonce.protocol.Committee;
import org.signonce.protocol.MemberSet;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.RefusalCode;
import org.signonce.testkit.adversary.TargetTerminal.Purchase;
import org.signonce.testkit.run.RunContext;
import org.signonce.testkit.workload.CheatingSpec;
import org.signonce.testkit.workload.TrafficSpec;

/**
 * An owner signs several spends of one range, hands each to its own share of the guarantors, and then taps with one of
 * them. In a race of gates, and in a share of the others, it taps with all of them at once.
 */
final class RaceScenario extends PeriodicScenario {
    private static final int LOCKS_PER_OWNER = 3;

    /** {@code nextCoins} follows the raced range in the same lock, and is null for a whole lock. */
    private record Race(
            List<Integer> split,
            List<Coins> contenders,
            @Nullable Coins nextCoins) {}

    private final CheatingSpec.Races spec;

    RaceScenario(CheatingSpec.Races spec) {
        super("races", spec.ratePerSecond());
        this.spec = spec;
    }

    @Override
    boolean runsDuringWarmup() {
        return true;
    }

    @Override
    Attack createAttack(Attacker attacker) throws InterruptedException {
        RunContext context = attacker.getContext();
        TrafficSpec traffic = context.getWorkload().traffic();
        double raceCount = spec.ratePerSecond() * (traffic.warmupSeconds() + traffic.sumDurationSeconds() + 1);
        var wholeLockOrder = new CoinPool.Order(
                attacker.createOwnerKeys(1_024),
                1
                        + (int) (raceCount
                                * spec.wholeLockRatio()
                                / context.getShare().count()),
                1,
                CoinPool.RANGE_AMOUNT,
                CoinPool.fetchLastingFallbackTimeMillis(attacker));
        // Both fundings wait for the same batch.
        var wholeLocks = new CompletableFuture<CoinPool>();
        RunContext.RunningTask funding =
                context.startTask(() -> wholeLocks.complete(CoinPool.fundLocks(attacker, wholeLockOrder)));
        CoinPool ranges = CoinPool.fundLastingLocks(attacker, LOCKS_PER_OWNER);
        funding.await();
        return new RaceAttack(attacker, ranges, Attacker.awaitResult(wholeLocks));
    }

    private final class RaceAttack implements Attack {
        private final Attacker attacker;
        private final CoinPool ranges;
        private final CoinPool wholeLocks;
        private final RandomGenerator random;
        private final ReleaseTimer releaseTimer;
        private final Histogram refusalLatenciesMillis = new SynchronizedHistogram(3);

        RaceAttack(Attacker attacker, CoinPool ranges, CoinPool wholeLocks) {
            this.attacker = attacker;
            this.ranges = ranges;
            this.wholeLocks = wholeLocks;
            this.random = attacker.getRandom();
            this.releaseTimer = new ReleaseTimer(attacker.getContext());
        }

        @Override
        public void runRound(int attemptCount) throws InterruptedException {
            List<Race> races =
                    Stream.generate(this::drawRace).limit(attemptCount).toList();
            Iterator<Purchase> purchases = attacker.getTerminal()
                    .beginPurchases(races.stream()
                            .flatMap(race -> race.contenders().stream())
                            .toList())
                    .iterator();
            List<CertificateBuilder> builders = new ArrayList<>();
            List<List<Purchase>> tapped = new ArrayList<>();
            for (Race race : races) {
                List<Purchase> contenders =
                        race.contenders().stream().map(_ -> purchases.next()).toList();
                builders.addAll(createBuilders(race.split(), contenders));
                tapped.add(
                        race.split().isEmpty() || random.nextDouble() < spec.tapAllRatio()
                                ? contenders
                                : List.of(contenders.get(random.nextInt(contenders.size()))));
            }
            attacker.getVoteCollector().collectVotes(builders);
            runTaps(tapped);
            attacker.addCount("races", attemptCount);
            for (Race race : races) {
                if (race.nextCoins() != null && random.nextDouble() < spec.followUpRatio()) {
                    attacker.payFollowUp(race.nextCoins());
                }
            }
        }

        @Override
        public void finishAttack() throws InterruptedException {
            releaseTimer.awaitReleases();
            attacker.addCount("max_race_refusal_p99_ms", refusalLatenciesMillis.getValueAtPercentile(99));
        }

        private Race drawRace() {
            List<Integer> split = spec.splits().get(random.nextInt(spec.splits().size()));
            int contenderCount = Math.max(2, split.size());
            attacker.addCount(
                    "races.split."
                            + (split.isEmpty()
                                    ? "gates"
                                    : split.stream().map(String::valueOf).collect(Collectors.joining("_"))),
                    1);
            if (random.nextDouble() < spec.wholeLockRatio() && wholeLocks.hasUnusedGroup()) {
                attacker.addCount("races.whole_lock", 1);
                return new Race(split, Collections.nCopies(contenderCount, wholeLocks.allocateCoins()), null);
            }
            Coins coins = ranges.allocateCoins();
            List<ProvenLock> locks = coins.locks();
            boolean isMultiInput = random.nextDouble() < spec.multiInputRatio();
            attacker.addCount("races.multi_input", isMultiInput ? 1 : 0);
            // All contenders overlap in the first lock, each with its own offset and, if multi-input, a second lock.
            List<Coins> contenders = IntStream.range(0, contenderCount)
                    .mapToObj(index -> coins.withRange(coins.offset() + index, coins.amount())
                            .withLocks(
                                    isMultiInput
                                            ? List.of(locks.getFirst(), locks.get(1 + index % 2))
                                            : locks.subList(0, 1)))
                    .toList();
            long racedEnd = contenders.getLast().offset() + coins.amount();
            return new Race(
                    split,
                    contenders,
                    contenders.getFirst().withRange(racedEnd, coins.offset() + CoinPool.RANGE_STRIDE - racedEnd));
        }

        /** Assigns consecutive members, starting at a random one. A committee that is smaller than the split leaves some without. */
        private List<CertificateBuilder> createBuilders(List<Integer> split, List<Purchase> contenders) {
            Committee committee = attacker.getCommittee(
                    contenders.getFirst().payment().spend().committeeId());
            MemberSet responsiveMembers = attacker.getResponsiveMembers(committee.id());
            int firstMember = random.nextInt(committee.size());
            int assignedCount = 0;
            List<CertificateBuilder> builders = new ArrayList<>();
            for (int index = 0; index < split.size(); index++) {
                MemberSet members = MemberSet.EMPTY;
                for (int count = 0; count < split.get(index) && assignedCount < committee.size(); count++) {
                    members = members.with((firstMember + assignedCount++) % committee.size());
                }
                builders.add(new CertificateBuilder(
                        contenders.get(index).payment(), committee, members.intersect(responsiveMembers)));
            }
            return builders;
        }

        private void runTaps(List<List<Purchase>> purchasesByRace) throws InterruptedException {
            long startNanos = System.nanoTime();
            List<List<CompletableFuture<TapResult>>> resultsByRace = purchasesByRace.stream()
                    .map(purchases -> purchases.stream()
                            .map(purchase -> submitTap(purchase, startNanos))
                            .toList())
                    .toList();
            for (int index = 0; index < purchasesByRace.size(); index++) {
                List<Purchase> purchases = purchasesByRace.get(index);
                boolean areAllReversed = purchases.size() > 1;
                for (CompletableFuture<TapResult> result : resultsByRace.get(index)) {
                    areAllReversed &= Attacker.awaitResult(result).reversing();
                }
                if (areAllReversed && attacker.isMeasuring()) {
                    releaseTimer.addRace(
                            purchases.stream()
                                    .map(purchase -> purchase.payment().spend())
                                    .toList(),
                            startNanos);
                }
            }
        }

        private CompletableFuture<TapResult> submitTap(Purchase purchase, long startNanos) {
            return attacker.getTerminal()
                    .submitTap(purchase, SenderKind.CHEATING)
                    .thenApply(result -> {
                        attacker.addCount("races.tap." + result.status().name().toLowerCase(Locale.ROOT), 1);
                        if (result.refusal() == RefusalCode.CONFLICT && attacker.isMeasuring()) {
                            refusalLatenciesMillis.recordValue((System.nanoTime() - startNanos) / 1_000_000);
                        }
                        return result;
                    });
        }
    }
}
