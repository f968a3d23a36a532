package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.SourceMutant.Edit;
import org.signonce.protocol.Payment;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedMachine;

/**
 * Upgrades two groups from 0.4.0 in a random order, while spends of the same payment IDs reach random gateways and a random link is cut.
 * The model is a map from each ID to its accepted spends, of which there are two only if gateways of 0.4.0 in different groups took both.
 */
class MidUpgradeDifferentialTest {
    private static final int SEED_COUNT = 6;
    private static final int GATEWAY_COUNT = 6;
    private static final int PAYMENT_IDS_PER_UPGRADE = 8;
    private static final String VIOLATION = "two spends of one payment ID";

    @Test
    void noUpgradedGatewayTakesPartInASecondAcceptance() {
        LongStream.rangeClosed(1, SEED_COUNT).forEach(seed -> new Run(seed).compareWithModel());
    }

    @ParameterizedTest
    @CsvSource({
        "replication/PaymentIdRouter.java, hasOneHome = store.getSeal() > 0, hasOneHome = true",
        "migration/MixedGroupTransport.java, members.size() / 2 + 1, 1"
    })
    void mutantDiffersFromTheModel(String file, String original, String replacement, @TempDir Path directory)
            throws Exception {
        Class<?> mutated =
                new SourceMutant(directory, List.of(new Edit(file, original, replacement))).reloadClass(getClass());

        assertThatThrownBy(() -> SourceMutant.runScenario(mutated, "noUpgradedGatewayTakesPartInASecondAcceptance"))
                .hasMessageContaining(VIOLATION);
    }

    private static final class Run {
        private record Acceptance(int group, boolean isOld) {}

        private final long seed;
        private final Random random;
        private final GatewayFixture fixture;
        private final GatewayFixture.Payer payer;
        private final Map<Integer, OldGateway> oldGatewaysByIndex = new HashMap<>();
        private final List<Payment> firstPayments = new ArrayList<>();
        private final Map<Payment, List<Acceptance>> acceptancesByFirstPayment = new HashMap<>();
        private long nextSequence = 1;

        Run(long seed) {
            this.seed = seed;
            random = new Random(seed);
            fixture = new GatewayFixture(seed, Map.of(), GATEWAY_COUNT / 3);
            payer = fixture.createPayer();
            for (int index = 0; index < GATEWAY_COUNT; index++) {
                fixture.gatewayMachines.get(index).kill();
                oldGatewaysByIndex.put(index, new OldGateway(fixture, index));
                oldGatewaysByIndex.get(index).start();
            }
        }

        void compareWithModel() {
            List<Integer> order = new ArrayList<>(oldGatewaysByIndex.keySet());
            Collections.shuffle(order, random);
            for (int index : order) {
                upgradeGateway(index);
                for (int count = 0; count < PAYMENT_IDS_PER_UPGRADE; count++) {
                    Payment first = payer.signPayment();
                    firstPayments.add(first);
                    submitWithCutLink(first, first);
                    submitWithCutLink(first, payer.signAgain(first));
                    Payment earlier = firstPayments.get(random.nextInt(firstPayments.size()));
                    submitWithCutLink(earlier, payer.signAgain(earlier));
                }
            }
            assertThat(fixture.gateways[0].getStatus()).containsEntry("payment_id_layout", 2);
            assertThat(acceptancesByFirstPayment).hasSizeGreaterThan(firstPayments.size() * 3 / 4);
        }

        private void upgradeGateway(int index) {
            SimulatedMachine machine = fixture.gatewayMachines.get(index);
            machine.kill();
            fixture.replaceGatewayDisk(index);
            machine.boot()
                    .getStorage()
                    .createLog("payment-ids")
                    .append(OldGateway.encodeLogRecord(oldGatewaysByIndex.remove(index).table));
            fixture.runBatches(1);
            fixture.restartGateway(index, false);
            fixture.runBatches(4);
        }

        private void submitWithCutLink(Payment first, Payment payment) {
            int index = random.nextInt(GATEWAY_COUNT);
            List<Endpoint> ends = List.of(fixture.getGateway(index), fixture.getGateway(random.nextInt(GATEWAY_COUNT)));
            Cancellable loss = fixture.simulation
                    .getNetwork()
                    .dropMessages(message -> ends.contains(message.source()) && ends.contains(message.destination()));
            boolean isOld = oldGatewaysByIndex.containsKey(index);
            if (isOld
                    ? acceptAtOldGateway(index, payment)
                    : fixture.submitPayment(index, fixture.createRequest(payment))
                            .isAccepted()) {
                recordAcceptance(first, new Acceptance(index / 3, isOld));
            }
            loss.cancel();
        }

        /** The weakest case of 0.4.0: the other group does not object in time, and only one peer is reached. */
        private boolean acceptAtOldGateway(int index, Payment payment) {
            OldGateway gateway = oldGatewaysByIndex.get(index);
            int peerIndex = index / 3 * 3 + (index + 1 + random.nextInt(2)) % 3;
            return gateway.assignEntries(gateway.createTable(payment)).isEmpty()
                    && gateway.replicatePayment(peerIndex, payment, nextSequence++)
                            instanceof CallResult.Success<Map<Long, Long>>(Map<Long, Long> conflicts)
                    && conflicts.isEmpty();
        }

        private void recordAcceptance(Payment first, Acceptance second) {
            List<Acceptance> acceptances = acceptancesByFirstPayment.computeIfAbsent(first, _ -> new ArrayList<>());
            assertThat(acceptances)
                    .as("%s with seed=%d", VIOLATION, seed)
                    .allMatch(earlier -> earlier.isOld && second.isOld && earlier.group != second.group);
            acceptances.add(second);
        }
    }
}
