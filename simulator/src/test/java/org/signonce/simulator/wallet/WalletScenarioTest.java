package org.signonce.simulator.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.signonce.client.wallet.Transfer;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.client.wallet.WalletException;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallFailedException;
import org.signonce.runtime.simulated.SimulatedNetwork;

/** Runs the scenarios that the TypeScript wallet runs too. */
class WalletScenarioTest {
    private final OldLedgerFixture ledger = new OldLedgerFixture(/* isUpgraded= */ true);
    private final Shop shop = new Shop(ledger.createTestbed());
    private final SimulatedNetwork network = shop.simulation.getNetwork();
    private final Map<String, Shop.Device> devicesByName = new HashMap<>();
    private final Map<String, Spend> spendsByRequestId = new HashMap<>();
    private final List<Cancellable> outages = new ArrayList<>();
    private WalletConfig config = Shop.MANUAL;

    static Stream<Named<JsonNode>> listScenarios() {
        return Json.read(Path.of("..", "sdk", "wallet-scenarios.json"), JsonNode.class)
                .get("scenarios")
                .valueStream()
                .map(scenario -> Named.of(scenario.get("name").asText(), scenario));
    }

    @ParameterizedTest
    @MethodSource("listScenarios")
    void meetsTheExpectationOfEachStep(JsonNode scenario) {
        config = config.withOnlyCopy(scenario.path("is_only_copy").asBoolean());
        devicesByName.put("original", shop.createWallet(config));
        getDevice("original")
                .fundLocks(scenario.get("locks")
                        .valueStream()
                        .mapToLong(JsonNode::asLong)
                        .toArray());
        scenario.get("steps").forEach(this::runStep);
    }

    private void runStep(JsonNode step) {
        String name = step.path("wallet").asText();
        long amount = step.path("amount").asLong();
        switch (step.get("do").asText()) {
            case "copy" ->
                devicesByName.put(
                        name,
                        shop.copyWallet(
                                getDevice("original"), step.has("is_only_copy") ? config.withOnlyCopy(true) : config));
            case "restore" -> devicesByName.put(name, shop.restoreWallet(getDevice("original").key, config));
            case "restart" -> {
                shop.await(getDevice(name).wallet.awaitDurable());
                getDevice(name).restartAfterPowerLoss();
            }
            case "send" ->
                assertThat(sendTransfers(List.of(name), step))
                        .as(step.toString())
                        .containsExactly(step.get("expected").asText());
            case "send_concurrently" -> {
                List<String> outcomes = sendTransfers(
                        step.get("wallets").valueStream().map(JsonNode::asText).toList(), step);
                if (step.has("expected")) {
                    assertThat(outcomes)
                            .as(step.toString())
                            .containsOnly(step.get("expected").asText());
                } else {
                    assertThat(outcomes).as(step.toString()).containsOnlyOnce("accepted");
                }
            }
            case "tap" -> getDevice(name).payAccepted(amount);
            case "abandon_tap" -> getDevice(name).signUnusedPayment(amount);
            case "synchronize" -> shop.await(getDevice(name).wallet.synchronize());
            case "stop" -> stopService(step.get("service").asText());
            case "resume" -> {
                outages.forEach(Cancellable::cancel);
                network.heal();
                shop.runBatches(3);
            }
            case "use_old_ledger" -> ledger.isUpgraded = false;
            case "await_settlement" ->
                awaitSettlement(Objects.requireNonNull(
                        spendsByRequestId.get(step.get("request_id").asText())));
            case "expect_funds" -> assertFunds(getDevice(name), amount);
            default -> throw new IllegalArgumentException("unknown step " + step);
        }
    }

    private Shop.Device getDevice(String name) {
        return Objects.requireNonNull(devicesByName.get(name), name);
    }

    private void stopService(String service) {
        switch (service) {
            case "ledger" -> shop.isolate("ledger");
            case "payment_index" -> dropCalls(LedgerMethods.READ_TRANSFERS);
            case "settlement" -> dropCalls(LedgerMethods.SUBMIT_CERTIFICATES);
            case "offsets" -> dropCalls(GuarantorMethods.GET_OFFSETS);
            case "gateways" -> shop.isolate("acquirer");
            default -> throw new IllegalArgumentException("unknown service " + service);
        }
    }

    private void dropCalls(Method<?, ?> method) {
        outages.add(network.dropMessages(message -> message.hasMethod(method)));
    }

    private List<String> sendTransfers(List<String> walletNames, JsonNode step) {
        // A transfer that is signed in a later batch is another spend.
        shop.runBatches(1);
        String requestId = step.get("request_id").asText();
        List<CompletableFuture<Transfer>> transfers = walletNames.stream()
                .map(name -> getDevice(name)
                        .wallet
                        .send(shop.credential.merchant(), step.get("amount").asLong(), requestId))
                .toList();
        return transfers.stream()
                .map(transfer -> awaitOutcome(transfer, requestId))
                .toList();
    }

    private String awaitOutcome(CompletableFuture<Transfer> future, String requestId) {
        try {
            Transfer transfer = shop.await(future);
            if (!transfer.isAccepted()) {
                return "pending";
            }
            return transfer.spend().equals(spendsByRequestId.put(requestId, transfer.spend()))
                    ? "repeated"
                    : "accepted";
        } catch (CallFailedException exception) {
            return exception.getCode() == ErrorCode.UNAVAILABLE ? "unavailable" : exception.toString();
        } catch (WalletException exception) {
            return switch (exception.getCode()) {
                case PAYMENT_ID_REUSED -> "reused";
                case REFUSED -> "refused";
                default -> exception.toString();
            };
        }
    }

    private void awaitSettlement(Spend spend) {
        for (int batchCount = 0; shop.ledger.getSpendStatus(spend).certificate() == null; batchCount++) {
            assertThat(batchCount).as("batches until settlement").isLessThan(20);
            shop.runBatches(1);
        }
    }

    private void assertFunds(Shop.Device device, long expectedAmount) {
        for (int batchCount = 0; batchCount < 20; batchCount++) {
            shop.runBatches(1);
            shop.await(device.wallet.synchronize());
        }
        assertThat(device.wallet.getBalance().unsettled()).isZero();
        assertThat(device.getTotalFunds()).isEqualTo(expectedAmount);
    }
}
