package org.signonce.simulator.network;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.protocol.Capture;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.CaptureRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.HoldState;
import org.signonce.protocol.api.ledger.SpendDetails;

/**
 * A merchant whose taps are all holds. Its desks capture and cancel them at random gateways, with repeated, late and competing requests.
 * Each final answer must agree with what the ledger shows at the end.
 */
final class Hotel {
    private static final int MAX_HOLD_SECONDS = 8;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private record Answer(Capture capture, SettlementOutcome outcome) {}

    final Merchant merchant;
    final Checkout checkout;

    private final Testbed testbed;
    private final GatewayClient gateways;
    private final List<Capture> requests = new ArrayList<>();
    private final List<Answer> answers = new ArrayList<>();

    Hotel(Testbed testbed, VoteMonitor votes, int index, Consumer<Payment> onReversing) {
        this.testbed = testbed;
        merchant = new Merchant(testbed, index);
        checkout = new Checkout(testbed, votes, merchant, index, onReversing);
        checkout.holdSeconds = () -> testbed.random.nextInt(1, MAX_HOLD_SECONDS + 1);
        gateways = new GatewayClient(
                testbed.simulation.addClientMachine("hotel-desk").boot());
    }

    void startTraffic(List<Shopper> shoppers) {
        testbed.repeatDuringTraffic(400, () -> testbed.drawElement(shoppers).payAt(checkout));
        testbed.repeatDuringTraffic(400, this::closeRandomHold);
        testbed.repeatDuringTraffic(1_000, merchant::refundRandomSale);
    }

    /** Waits for the last expiry, which an extension may have delayed. */
    void checkHolds(BlockingLedger ledger) {
        List<Spend> spends = merchant.sales.stream().map(sale -> sale.spend).toList();
        testbed.awaitMatch(Audit.SETTLEMENT_TIMEOUT, () -> {
            Iterator<SpendDetails> details = ledger.getSpendDetails(spends).iterator();
            return spends.stream().anyMatch(spend -> HoldState.findState(spend, details.next()) == HoldState.OPEN)
                    ? Rule.HOLD_CLOSES_ONCE.describeViolation("a hold does not expire")
                    : null;
        });
        Iterator<SpendDetails> details = ledger.getSpendDetails(spends).iterator();
        merchant.sales.forEach(sale -> checkHold(sale, details.next()));
    }

    private void closeRandomHold() {
        List<Sale> accepted = merchant.listAcceptedSales().reversed();
        if (accepted.isEmpty()) {
            return;
        }
        Spend hold = testbed.drawElement(
                        accepted.subList(0, Math.min(accepted.size(), testbed.random.nextBoolean() ? 3 : 30)))
                .spend;
        for (int count = testbed.random.nextInt(1, 3); count > 0; count--) {
            Capture capture = Capture.of(
                    hold, "desk-" + testbed.random.nextInt(2), hold.amount() * testbed.random.nextInt(4) / 3);
            requests.add(capture);
            gateways.captureHolds(
                    testbed.drawElement(testbed.listGateways()),
                    List.of(new CaptureRequest(merchant.issueTerminalCredential(100), capture)),
                    CALL_TIMEOUT,
                    (_, outcome) -> {
                        testbed.counters.increment(
                                "capture", outcome.refusal() == null ? outcome.state() : outcome.refusal());
                        answers.add(new Answer(capture, outcome));
                    });
        }
    }

    private void checkHold(Sale sale, SpendDetails details) {
        HoldState state = HoldState.findState(sale.spend, details);
        if (state == null) {
            return;
        }
        testbed.counters.increment("hold", state);
        long paidAmount = details.getPaidAmount();
        long expiryHeight =
                Objects.requireNonNull(details.status().certificate()).height()
                        + sale.spend.paymentId().getHoldSeconds();
        boolean isJustified = state == HoldState.EXPIRED
                ? details.reservedUntilHeight() >= expiryHeight
                : sale.state == Sale.State.FAILED
                        || requests.stream()
                                .anyMatch(capture ->
                                        capture.getHold().equals(sale.spend) && capture.amount() == paidAmount);
        List<Answer> holdAnswers = answers.stream()
                .filter(answer -> answer.capture().getHold().equals(sale.spend))
                .toList();
        long capturedIdCount = holdAnswers.stream()
                .filter(answer -> answer.outcome().state() == SettlementOutcome.State.CAPTURED)
                .map(answer -> answer.capture().captureId())
                .distinct()
                .count();
        testbed.require(
                isJustified
                        && paidAmount + details.returnedAmount() == sale.spend.amount()
                        && (sale.state == Sale.State.ACCEPTED
                                || details.status().reversal() != null)
                        && capturedIdCount <= 1
                        && holdAnswers.stream().allMatch(answer -> agreesWithLedger(answer, state, paidAmount)),
                () -> Rule.HOLD_CLOSES_ONCE.describeViolation(
                        "%s has %s after the answers %s", sale, details, holdAnswers));
    }

    private static boolean agreesWithLedger(Answer answer, HoldState state, long paidAmount) {
        SettlementOutcome outcome = answer.outcome();
        return switch (outcome.refusal()) {
            case null ->
                outcome.state().name().equals(state.name()) && answer.capture().amount() == paidAmount;
            case HOLD_CAPTURED, CAPTURE_ID_REUSED -> state == HoldState.CAPTURED;
            case HOLD_CANCELED -> state == HoldState.CANCELED;
            case HOLD_EXPIRED -> state == HoldState.EXPIRED;
            default -> outcome.isRetryable();
        };
    }
}
