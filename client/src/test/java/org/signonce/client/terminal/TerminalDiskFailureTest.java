package org.signonce.client.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.protocol.Payment;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.deferred.DeferredOutcome;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.simulated.DelayRange;
import org.signonce.runtime.storage.UnrevertedWriteException;

/** Fails each disk operation of a gate whose two logs write at the same time. A tap is charged if and only if its caller was told so. */
class TerminalDiskFailureTest {
    private static final int TAP_COUNT = 4;
    private static final DeferredOutcome COLLECTED = new DeferredOutcome(DeferredOutcome.Status.COLLECTED, null, null);

    private final Set<Hash> admittedIds = new HashSet<>();
    private final Set<Hash> collectedIds = new HashSet<>();
    private OfflineFixture gate;

    /** After a single failure the log removes the commit. Further ones can prevent that, which the halt must then report. */
    @ParameterizedTest
    @ValueSource(ints = {1, Integer.MAX_VALUE})
    void chargesOnlyReportedTaps(int failureCount) {
        int operationIndex = 0;
        for (; runTaps(operationIndex, failureCount); operationIndex++) {
            String haltReason = gate.machine.getHaltReason().orElseThrow();
            boolean isUnknown = haltReason.contains(UnrevertedWriteException.class.getName());
            Set<Hash> chargedIds = listChargedIds();
            if (isUnknown && failureCount > 1) {
                assertThat(chargedIds).as("operationIndex=%d", operationIndex).containsAll(admittedIds);
            } else {
                assertThat(chargedIds).as("operationIndex=%d", operationIndex).isEqualTo(admittedIds);
            }
        }
        assertThat(admittedIds).hasSize(2 * TAP_COUNT);
        assertThat(operationIndex).isGreaterThan(10 * TAP_COUNT);
    }

    /** Returns whether the terminal has halted. */
    private boolean runTaps(int operationIndex, int failureCount) {
        admittedIds.clear();
        collectedIds.clear();
        gate = new OfflineFixture(1, new OfflineLimits(100, 10_000));
        gate.gateways.lookupError = ErrorCode.NOT_FOUND;
        gate.collector = payment -> {
            collectedIds.add(payment.spend().id());
            return COLLECTED;
        };
        // The logs then start and free segments during the taps.
        gate.machine.setSegmentBytes(1 << 10);
        gate.restartAfterPowerLoss();
        gate.goOffline();
        List<Tap> offlineTaps =
                Stream.generate(() -> gate.beginTap(10)).limit(2 * TAP_COUNT).toList();
        gate.restoreUplink();
        gate.simulation.runUntil(() -> !gate.host.getOfflineStatus().isOffline(), Duration.ofSeconds(30));
        gate.machine.setDiskLatency(DelayRange.ofMicros(100, 20_000));
        gate.machine.getDisk().failOperations(operationIndex, failureCount);
        for (int index = 0; index < TAP_COUNT && gate.machine.isRunning(); index++) {
            submitTap();
            deferTap(offlineTaps.get(2 * index), /* hasConsent= */ true);
            deferTap(offlineTaps.get(2 * index + 1), /* hasConsent= */ false);
            gate.simulation.runFor(Duration.ofMillis(30));
        }
        gate.simulation.runFor(Duration.ofSeconds(10));
        return !gate.machine.isRunning();
    }

    private void submitTap() {
        Tap tap = gate.beginTap(10);
        Payment payment = gate.signPayment(tap.getInvoice());
        gate.host.submit(tap, payment, Duration.ofSeconds(1), result -> {
            if (result.isAccepted()) {
                admittedIds.add(payment.id());
            }
        });
    }

    private void deferTap(Tap tap, boolean hasConsent) {
        OfflinePayment payment = hasConsent
                ? gate.payOffline(tap.getInvoice())
                : OfflinePayment.sign(gate.signPayment(tap.getInvoice()), 1, gate.owner);
        gate.host.defer(tap, payment, result -> {
            if (result.equals(DeferralResult.DEFERRED)) {
                admittedIds.add(payment.spend().id());
            }
        });
    }

    /** Reopens the terminal with the page cache intact, and lets it finish its reversals and collections. */
    private Set<Hash> listChargedIds() {
        gate.machine.getDisk().failOperations(0, 0);
        gate.host = TerminalHost.openSingle(
                gate.machine.boot(),
                ScriptedGateways.createDirectory(gate.keys, ScriptedGateways.ENDPOINTS),
                TerminalConfig.DEFAULT,
                gate.credential);
        gate.simulation.runFor(Duration.ofSeconds(30));
        Set<Hash> chargedIds = gate.gateways.listSubmittedIds().stream()
                .filter(id -> !gate.gateways.listReversedIds().contains(id))
                .collect(Collectors.toCollection(HashSet::new));
        chargedIds.addAll(collectedIds);
        return chargedIds;
    }
}
