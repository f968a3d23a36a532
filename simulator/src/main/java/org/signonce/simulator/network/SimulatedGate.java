package org.signonce.simulator.network;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.Invoice;
import org.signonce.client.deferred.DeferralResult;
import org.signonce.client.deferred.OfflineLimits;
import org.signonce.client.deferred.OfflineRefusal;
import org.signonce.client.deferred.OfflineStatus;
import org.signonce.client.terminal.Tap;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.client.terminal.TerminalHost;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.OfflinePayment;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;

/** A terminal of the SDK with offline limits, on a machine that can fail and with an uplink that can be cut, and the record of its decisions. */
final class SimulatedGate {
    private static final Duration TAP_TIMEOUT = Duration.ofMillis(300);

    /** {@code UNREPORTED} is a tap whose gate has not answered, and after a crash never will. */
    enum Verdict {
        UNREPORTED,
        ACCEPTED,
        DEFERRED,
        FAILED
    }

    private record Instance(Environment environment, TerminalHost host) {}

    final Map<Spend, Verdict> verdictsBySpend = new LinkedHashMap<>();
    final GatewayCredential credential;

    private final Testbed testbed;
    private @Nullable Instance instance;
    private @Nullable Cancellable outage;
    private long outageAmount;

    SimulatedGate(Testbed testbed, PublicKey merchant, int terminalId, OfflineLimits limits) {
        this.testbed = testbed;
        credential =
                new TokenAuthority(testbed.acquirerSecrets.tokenSecret()).issueTerminalCredential(merchant, terminalId);
        String name = "gate-" + terminalId;
        new Host(
                testbed,
                testbed.simulation.addClientMachine(name),
                name,
                Host.Initializer.NONE,
                null,
                environment -> instance = new Instance(
                        environment,
                        TerminalHost.openSingle(
                                environment,
                                testbed.directory,
                                TerminalConfig.DEFAULT.withOfflineLimits(limits),
                                credential)));
    }

    TerminalHost getHost() {
        return Objects.requireNonNull(instance).host();
    }

    OfflineStatus getStatus() {
        return getHost().getOfflineStatus();
    }

    /** Cuts the uplink twice, mostly for longer than a wallet's release delay. */
    void scheduleOutages() {
        Duration firstStart = testbed.drawDelay(3_000);
        Duration firstEnd = firstStart.plusSeconds(5).plus(testbed.drawDelay(10_000));
        testbed.simulation.schedule(firstStart, this::cutUplink);
        testbed.simulation.schedule(firstEnd, this::restoreUplink);
        testbed.simulation.schedule(firstEnd.plus(testbed.drawDelay(4_000)), this::cutUplink);
        testbed.simulation.schedule(Duration.ofMillis(NetworkScenario.TRAFFIC_MILLIS), this::restoreUplink);
    }

    void cutUplink() {
        String name = "gate-" + credential.terminalId();
        outageAmount = 0;
        outage = testbed.simulation
                .getNetwork()
                .dropMessages(message -> message.source().host().equals(name)
                        || message.destination().host().equals(name));
    }

    void restoreUplink() {
        Objects.requireNonNull(outage).cancel();
        outage = null;
    }

    /** {@code payer} receives the invoice, and may answer with a {@link Payment} or an {@link OfflinePayment}. */
    void beginTap(long amount, BiConsumer<Invoice, Consumer<Encodable>> payer) {
        Instance current = Objects.requireNonNull(instance);
        current.environment().execute(() -> {
            if (current.host().hasCapacity()) {
                Tap tap = current.host().beginTap(credential, amount);
                payer.accept(
                        tap.getInvoice(),
                        payment -> current.environment().execute(() -> decideTap(current.host(), tap, payment)));
            }
        });
    }

    private void decideTap(TerminalHost host, Tap tap, Encodable answer) {
        if (answer instanceof OfflinePayment payment) {
            verdictsBySpend.put(payment.spend(), Verdict.UNREPORTED);
            Cancellable outageAtStart = outage;
            host.defer(tap, payment, result -> recordDeferral(payment.spend(), result, outageAtStart));
        } else if (answer instanceof Payment payment) {
            verdictsBySpend.put(payment.spend(), Verdict.UNREPORTED);
            host.submit(tap, payment, TAP_TIMEOUT, result -> {
                testbed.counters.increment("tap", result.status());
                verdictsBySpend.put(payment.spend(), result.isAccepted() ? Verdict.ACCEPTED : Verdict.FAILED);
            });
        }
    }

    private void recordDeferral(Spend spend, DeferralResult result, @Nullable Cancellable outageAtStart) {
        OfflineRefusal refusal = result.refusal();
        if (refusal != null) {
            testbed.counters.increment("offline_refusal", refusal);
            verdictsBySpend.put(spend, Verdict.FAILED);
            return;
        }
        testbed.counters.increment("deferred_taps");
        verdictsBySpend.put(spend, Verdict.DEFERRED);
        // A reply that was sent before the cut may still collect an earlier tap, but none of this outage.
        outageAmount += outage != null && outage.equals(outageAtStart) ? spend.amount() : 0;
        testbed.require(
                spend.amount() <= OfflineSimulation.LIMITS.maxTapAmount()
                        && outageAmount <= OfflineSimulation.LIMITS.maxTotalAmount(),
                () -> "OFFLINE_LIMITS: gate %d has deferred a tap of %d, and %d in one outage"
                        .formatted(credential.terminalId(), spend.amount(), outageAmount));
    }
}
