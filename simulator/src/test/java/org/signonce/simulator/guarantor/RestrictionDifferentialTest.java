package org.signonce.simulator.guarantor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.protocol.Input;
import org.signonce.protocol.IntervalSet;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Statement;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.guarantor.LockRestriction;
import org.signonce.protocol.api.guarantor.RecallStep;
import org.signonce.protocol.api.guarantor.ReleaseRequest;
import org.signonce.protocol.api.guarantor.StatementAnswer;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.simulated.Simulation;

/** Compares the votes and the recall steps of an operator with a plain model, through restarts, lost disks and changes of its shards. */
class RestrictionDifferentialTest extends OperatorFixture {
    private static final long LIFETIME_MILLIS = 86_400_000;
    private static final long LOCK_AMOUNT = 1_000_000;
    private static final int MAX_HEIGHT = 5;
    private static final int MAX_STEP_ENTRIES = (1 + RecallStep.MAX_EXTRA_STATEMENTS) * Statement.MAX_ENTRIES;

    private final Map<PaymentFactory.OwnedLock, NavigableMap<Long, Statement.Entry>> recordsByLock =
            new LinkedHashMap<>();
    private final Map<PublicKey, LockRestriction> restrictionsByOwner = new HashMap<>();
    private final List<Payment> votedPayments = new ArrayList<>();
    private final Set<Payment> reversedPayments = new HashSet<>();
    private Random random;

    RestrictionDifferentialTest() {
        super(Map.of(
                "max_unsettled_records", 1_000_000, "page_bytes", 65_536, "checkpoint_bytes_per_second", 1_000_000));
    }

    /** Each seed starts with one lock of {@code gapCount} gaps, around the sizes of a statement and of a step. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 15", "3, 16", "4, 31", "5, 32", "6, 255", "7, 256", "8, 511", "9, 512", "10, 600"})
    void agreesWithTheModel(long seed, int gapCount) {
        random = new Random(seed);
        for (int ownerIndex = 0; ownerIndex < 6; ownerIndex++) {
            SigningKey key = payments.createKey();
            for (int height = 0; height <= MAX_HEIGHT; height++) {
                PaymentFactory.OwnedLock created = payments.createLock(key, height, LIFETIME_MILLIS);
                recordsByLock.put(created, new TreeMap<>());
                operator.setSpentRanges(created.id(), IntervalSet.EMPTY);
            }
        }
        simulation.runFor(Duration.ofSeconds(3));
        List<PaymentFactory.OwnedLock> locks = List.copyOf(recordsByLock.keySet());
        for (int index = 0; index < gapCount; index++) {
            checkVote(payments.createPayment(locks.getFirst(), 2L * index + 1, 1), false);
        }
        checkStep(locks.getFirst(), 0, seed % 2 == 0, null);
        checkStep(locks.getFirst(), 0, seed % 2 == 1, null);

        for (int count = 0; count < 300; count++) {
            int lockIndex = random.nextInt(locks.size());
            PaymentFactory.OwnedLock drawn = locks.get(lockIndex);
            switch (random.nextInt(40)) {
                case 0 -> {
                    operator.addRestriction(drawRestriction(drawn));
                    simulation.runFor(Duration.ofMillis(1_500));
                    operator.clearRestrictions();
                }
                case 1 -> checkStep(drawn, random.nextLong(2_000), random.nextBoolean(), drawRestriction(drawn));
                case 2, 3 -> changeShards();
                // Long enough for a restriction's record to be coalesced.
                case 4 -> simulation.runFor(Duration.ofSeconds(random.nextInt(4) == 0 ? 90 : 1));
                case 5, 6, 7, 8, 9, 10 -> {
                    if (!votedPayments.isEmpty()) {
                        checkVote(
                                votedPayments.reversed().get(random.nextInt(Math.min(50, votedPayments.size()))),
                                false);
                    }
                }
                default -> {
                    PaymentFactory.OwnedLock sibling =
                            locks.get(lockIndex - lockIndex % (MAX_HEIGHT + 1) + random.nextInt(MAX_HEIGHT + 1));
                    List<PaymentFactory.OwnedLock> inputs =
                            random.nextBoolean() || sibling.equals(drawn) ? List.of(drawn) : List.of(drawn, sibling);
                    checkVote(
                            payments.createPayment(inputs, random.nextLong(2_000), 1 + random.nextLong(20)),
                            random.nextInt(10) == 0);
                }
            }
        }
    }

    /** As on the ledger, a later restriction of an owner contains the earlier one. */
    private LockRestriction drawRestriction(PaymentFactory.OwnedLock owned) {
        PublicKey owner = owned.ownerKey().getPublicKey();
        LockRestriction earlier = restrictionsByOwner.getOrDefault(owner, new LockRestriction(owner, 2, 2, 0));
        var restriction = new LockRestriction(
                owner,
                random.nextInt(4) == 0 ? 0 : earlier.minHeight(),
                earlier.maxHeight() + random.nextInt(2),
                Simulation.START_WALL_MILLIS + LIFETIME_MILLIS);
        restrictionsByOwner.put(owner, restriction);
        return restriction;
    }

    private void changeShards() {
        if (getMap().shards().size() > 1) {
            mergeShards();
        } else if (random.nextInt(4) == 0) {
            splitShard();
        } else {
            String primaryId = getShard().getNodeIds().getFirst();
            switch (random.nextInt(3)) {
                case 0 -> restartWithEmptyDisk(primaryId);
                case 1 -> restartNodes(operator.getNodeIds().toArray(String[]::new));
                default -> {}
            }
            List<String> nodeIds = new ArrayList<>(operator.getNodeIds());
            Collections.shuffle(nodeIds, random);
            moveShard(nodeIds.subList(0, 3).toArray(String[]::new));
        }
        client.prefetch(operator.getOperatorKey());
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void checkVote(Payment checked, boolean isReversed) {
        LockRestriction restriction = restrictionsByOwner.get(checked.spend().owner());
        boolean isRecorded = votedPayments.contains(checked);
        boolean isFree = checked.spend().inputs().stream().allMatch(input -> {
            Map.Entry<Long, Statement.Entry> below = getRecords(input).lowerEntry(input.end());
            return below == null || below.getValue().end() <= input.offset();
        });
        boolean isRestricted = restriction != null
                && checked.locks().stream()
                        .anyMatch(
                                proven -> restriction.coversLock(proven.proof().getCreationHeight()));

        VoteOutcome outcome = (isReversed ? markReversed(List.of(checked)) : requestVotes(List.of(checked))).getFirst();

        if (reversedPayments.contains(checked)) {
            assertThat(outcome).isEqualTo(new VoteOutcome.Refused(0, RefusalCode.REVERSED, null));
        } else if (isRecorded || (isFree && (isReversed || !isRestricted))) {
            assertThat(outcome).isInstanceOf(VoteOutcome.Voted.class);
            votedPayments.add(checked);
            checked.spend()
                    .inputs()
                    .forEach(input -> getRecords(input)
                            .put(input.offset(), new Statement.Entry(input.offset(), input.end(), checked.id())));
            if (isReversed) {
                reversedPayments.add(checked);
            }
        } else if (isFree) {
            assertThat(outcome).isEqualTo(new VoteOutcome.Refused(0, RefusalCode.CONFLICT, null));
        } else {
            assertThat(outcome)
                    .isInstanceOfSatisfying(
                            VoteOutcome.Refused.class,
                            refused -> assertThat(refused.conflictingSpendId()).isNotNull());
        }
    }

    private void checkStep(
            PaymentFactory.OwnedLock owned, long startOffset, boolean listsSpends, LockRestriction restriction) {
        NavigableMap<Long, Statement.Entry> records = recordsByLock.get(owned);
        List<Statement.Entry> entries = new ArrayList<>();
        long offset = startOffset;
        for (Statement.Entry record : records.values()) {
            if (record.end() > startOffset) {
                if (offset < record.start()) {
                    entries.add(new Statement.Entry(offset, record.start(), Statement.RELEASED));
                }
                entries.add(record);
                offset = record.end();
            }
        }
        if (offset < LOCK_AMOUNT) {
            entries.add(new Statement.Entry(offset, LOCK_AMOUNT, Statement.RELEASED));
        }
        List<Statement.Entry> expected = entries.stream()
                .filter(entry -> listsSpends || entry.spendId().equals(Statement.RELEASED))
                .limit(MAX_STEP_ENTRIES)
                .toList();
        expected.forEach(entry -> records.put(entry.start(), entry));
        RecallStep step = payments.signStep(owned, startOffset, listsSpends, restriction);
        long partitionKey = step.computePartitionKey(simulation.getNetworkId());
        String primaryId = getMap().shards().stream()
                .filter(shard -> shard.range().contains(partitionKey))
                .findFirst()
                .orElseThrow()
                .getNodeIds()
                .getFirst();

        var answer = (StatementAnswer.Stated)
                call(primaryId, GuarantorMethods.REQUEST_STATEMENTS, List.<ReleaseRequest>of(step))
                        .getOrThrow()
                        .getFirst();

        assertThat(answer.matchesRequest(operator.getOperatorKey(), step)).isTrue();
        assertThat(answer.statements())
                .allMatch(Statement::verify)
                .flatMap(Statement::entries)
                .isEqualTo(expected);
    }

    private NavigableMap<Long, Statement.Entry> getRecords(Input input) {
        return recordsByLock.entrySet().stream()
                .filter(entry -> entry.getKey().id().equals(input.lockId()))
                .findFirst()
                .orElseThrow()
                .getValue();
    }
}
