package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.GatewayFixture.Payer;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.Hash;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;

/** Compares a gateway's outcome with a plain model, for random answers of the operators and records of the ledger. */
class RefusalDifferentialTest {
    private static final int CASE_COUNT = 300;

    private enum Answer {
        VOTE,
        NAMED_SPEND,
        NAMED_RELEASE,
        MARK,
        UNNAMED_CONFLICT,
        SILENCE
    }

    private enum LedgerRecord {
        NONE,
        PAID,
        REVERSED,
        RIVAL_PAID
    }

    @ParameterizedTest
    @CsvSource({"1, 3, 5", "2, 4, 5", "3, 5, 7", "4, 5, 7"})
    void outcomeEqualsTheModel(long seed, int threshold, int operatorCount) {
        var fixture = new GatewayFixture(
                seed, Map.of("ask_all_guarantors", true), 1, new TestNetwork(seed, threshold, operatorCount));
        var random = new Random(seed);
        Payer payer = fixture.createPayer();
        Set<Long> factCounts = new HashSet<>();
        for (int index = 0; index < CASE_COUNT; index++) {
            if (index % 50 == 49) {
                fixture.restartGateway(0, /* isDiskLost= */ random.nextBoolean());
                fixture.awaitReady();
            }
            List<Answer> answers = drawAnswers(random, operatorCount, operatorCount - threshold + 1);
            LedgerRecord record = LedgerRecord.values()[Math.max(0, random.nextInt(-3, 4))];
            boolean isLedgerSilent = random.nextInt(4) == 0;
            Payment payment = payer.signPayment();
            storeRecord(fixture, record, payment, payer.signConflict(payment));
            IntStream.range(0, operatorCount)
                    .forEach(member -> scriptAnswer(fixture.guarantors.get(member), answers.get(member), random));

            PaymentOutcome outcome = submitPayment(fixture, payment, isLedgerSilent);

            long factCount =
                    answers.stream().filter(RefusalDifferentialTest::isFact).count();
            factCounts.add(factCount);
            assertThat(outcome)
                    .as("case=%d answers=%s record=%s isLedgerSilent=%s", index, answers, record, isLedgerSilent)
                    .isIn(listExpected(isLedgerSilent ? LedgerRecord.NONE : record, factCount >= threshold, answers));
        }
        assertThat(factCounts).contains(threshold - 1L, (long) threshold);
    }

    /** Where both codes are reported, the order of arrival selects one. */
    private static List<PaymentOutcome> listExpected(LedgerRecord record, boolean isProven, List<Answer> answers) {
        return switch (record) {
            case PAID -> List.of(PaymentOutcome.ACCEPTED);
            case REVERSED -> List.of(PaymentOutcome.ofRefusal(RefusalCode.REVERSED));
            case RIVAL_PAID -> List.of(PaymentOutcome.ofRefusal(RefusalCode.CONFLICT));
            case NONE ->
                answers.stream()
                        .filter(RefusalDifferentialTest::isRefusal)
                        .map(answer -> answer == Answer.MARK ? RefusalCode.REVERSED : RefusalCode.CONFLICT)
                        .map(code -> isProven ? PaymentOutcome.ofRefusal(code) : PaymentOutcome.ofPending(code))
                        .toList();
        };
    }

    private static boolean isFact(Answer answer) {
        return isRefusal(answer) && answer != Answer.UNNAMED_CONFLICT;
    }

    private static boolean isRefusal(Answer answer) {
        return answer != Answer.VOTE && answer != Answer.SILENCE;
    }

    private static List<Answer> drawAnswers(Random random, int operatorCount, int minRefusalCount) {
        return Stream.generate(() -> Stream.generate(() -> Answer.values()[random.nextInt(Answer.values().length)])
                        .limit(operatorCount)
                        .toList())
                .filter(answers -> answers.stream()
                                .filter(RefusalDifferentialTest::isRefusal)
                                .count()
                        >= minRefusalCount)
                .findFirst()
                .orElseThrow();
    }

    private static void scriptAnswer(ScriptedGuarantor guarantor, Answer answer, Random random) {
        guarantor.behavior =
                isRefusal(answer) ? Behavior.FALSE_REFUSALS : answer == Answer.VOTE ? Behavior.HONEST : Behavior.SILENT;
        guarantor.refusalCode = answer == Answer.MARK ? RefusalCode.REVERSED : RefusalCode.CONFLICT;
        guarantor.inventedSpendId = answer == Answer.NAMED_SPEND
                ? Hash.createRandom(random)
                : answer == Answer.NAMED_RELEASE ? Statement.RELEASED : null;
        guarantor.delay = Duration.ofMillis(random.nextInt(5));
    }

    private static void storeRecord(GatewayFixture fixture, LedgerRecord record, Payment payment, Payment rival) {
        if (record == LedgerRecord.REVERSED) {
            fixture.submitOperation(new Operation.Reverse(payment.spend()), fixture.merchant, Outcome.VOIDED);
        } else if (record != LedgerRecord.NONE) {
            int[] voters =
                    IntStream.range(0, fixture.keys.committee.threshold()).toArray();
            var certificate = fixture.keys.certify(record == LedgerRecord.PAID ? payment : rival, voters);
            CallResult<List<Decision>> result = fixture.simulation.await(
                    callback -> fixture.ledger.submitCertificates(List.of(certificate), callback));
            assertThat(result.getOrThrow().getFirst().outcome()).isEqualTo(Outcome.SETTLED);
        }
    }

    private static PaymentOutcome submitPayment(GatewayFixture fixture, Payment payment, boolean isLedgerSilent) {
        Cancellable loss = isLedgerSilent ? fixture.dropMethods("ledger.get_spend_verdicts") : Cancellable.NONE;
        PaymentOutcome outcome =
                fixture.submitPayment(0, fixture.createRequest(payment).withTimeoutMillis(1_000));
        loss.cancel();
        // The calls to silent nodes end, so that no case occupies the next one's limits.
        fixture.runBatches(isLedgerSilent ? 10 : 2);
        return outcome;
    }
}
