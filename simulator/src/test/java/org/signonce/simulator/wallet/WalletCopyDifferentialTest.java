package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallFailedException;

/**
 * Three open copies of a wallet get the same request IDs at random, while some of the calls are lost. The model is a map from each ID to its
 * one final answer: a paid spend or a refusal.
 */
class WalletCopyDifferentialTest {
    private static final long FUNDS = 100_000;
    private static final long AMOUNT = 100;
    private static final int REQUEST_COUNT = 12;
    private static final int STEP_COUNT = 40;
    private static final String REFUSED = "refused";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void everyRequestHasOneFinalAnswerAndIsPaidAtMostOnce(long seed) {
        new Run(seed, Shop.MANUAL).compareWithModel();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void copiesMatchTheModelThroughOutagesOfTheRegistration(long seed) {
        Run run = new Run(seed, Shop.MANUAL);
        run.lostMethods = List.of(
                LedgerMethods.SUBMIT_OPERATIONS, LedgerMethods.SUBMIT_OPERATIONS, LedgerMethods.SUBMIT_CERTIFICATES);
        run.compareWithModel();
    }

    @Test
    void walletsThatRegisterNoTransferDifferFromTheModel() {
        Run run = new Run(1, Shop.MANUAL.withOnlyCopy(true));
        run.shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(LedgerMethods.SUBMIT_OPERATIONS));

        assertThatThrownBy(run::compareWithModel).hasMessageContaining("final answer of order-");
    }

    private static final class Run {
        final Shop shop;
        List<Method<?, ?>> lostMethods = List.of(
                LedgerMethods.SUBMIT_CERTIFICATES, GuarantorMethods.GET_OFFSETS, LedgerMethods.GET_REGISTERED_TRANSFER);
        private final Random random;
        private final List<Shop.Device> devices = new ArrayList<>();
        private final Map<String, String> answersByRequestId = new HashMap<>();
        private Cancellable loss = Cancellable.NONE;

        Run(long seed, WalletConfig config) {
            shop = new Shop(seed);
            random = new Random(seed);
            Shop.Device original = shop.createWallet(config).fundLocks(FUNDS / 2, FUNDS / 2);
            devices.addAll(List.of(original, shop.copyWallet(original, config), shop.copyWallet(original, config)));
            devices.forEach(device -> shop.await(device.wallet.refresh()));
        }

        void compareWithModel() {
            for (int stepIndex = 0; stepIndex < STEP_COUNT; stepIndex++) {
                runStep(random.nextInt(1 + stepIndex * REQUEST_COUNT / STEP_COUNT));
            }
            loss.cancel();
            for (int roundIndex = 0; roundIndex < 3; roundIndex++) {
                for (int batchCount = 0; batchCount < 20; batchCount++) {
                    shop.runBatches(1);
                    devices.forEach(device -> shop.await(device.wallet.synchronize()));
                }
                for (int requestIndex = 0; requestIndex < REQUEST_COUNT && roundIndex < 2; requestIndex++) {
                    sendConcurrently(devices, requestIndex);
                }
            }
            assertThat(answersByRequestId).hasSize(REQUEST_COUNT);
            long paidCount = answersByRequestId.values().stream()
                    .filter(answer -> !answer.equals(REFUSED))
                    .count();
            assertThat(paidCount).isPositive();
            assertThat(devices.getFirst().getTotalFunds()).isEqualTo(FUNDS - paidCount * AMOUNT);
        }

        private void runStep(int requestIndex) {
            Shop.Device device = devices.get(random.nextInt(devices.size()));
            switch (random.nextInt(8)) {
                case 0, 1 -> device.signUnusedPayment(random.nextLong(1, 5 * AMOUNT));
                case 2 -> device.restartAfterPowerLoss();
                case 3 -> {
                    loss.cancel();
                    Method<?, ?> method = lostMethods.get(random.nextInt(lostMethods.size()));
                    loss = shop.simulation.getNetwork().dropMessages(message -> message.hasMethod(method));
                }
                case 4 -> sendConcurrently(List.of(device), requestIndex);
                default -> sendConcurrently(devices, requestIndex);
            }
            shop.runBatches(random.nextInt(3));
        }

        private void sendConcurrently(List<Shop.Device> senders, int requestIndex) {
            String requestId = "order-" + requestIndex;
            List<CompletableFuture<Transfer>> transfers = senders.stream()
                    .map(device -> device.wallet.send(shop.credential.merchant(), AMOUNT, requestId))
                    .toList();
            for (CompletableFuture<Transfer> future : transfers) {
                try {
                    Transfer transfer = shop.await(future);
                    if (transfer.isAccepted()) {
                        recordAnswer(requestId, transfer.spend().id().toString());
                    }
                } catch (WalletException exception) {
                    assertThat(exception.getCode()).isEqualTo(WalletException.Code.REFUSED);
                    recordAnswer(requestId, REFUSED);
                } catch (CallFailedException exception) {
                    assertThat(exception.getCode().isRetryable()).isTrue();
                }
            }
        }

        private void recordAnswer(String requestId, String answer) {
            assertThat(answer)
                    .as("final answer of " + requestId)
                    .isEqualTo(answersByRequestId.computeIfAbsent(requestId, _ -> answer));
        }
    }
}
