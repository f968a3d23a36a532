package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.signonce.client.Invoice;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.ledger.LedgerConfig;
import org.signonce.ledger.LedgerNode;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.Spend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentIdHome;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.api.ledger.AccountStatus;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.LockStatus;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.api.ledger.SpendStatus;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Cancellable;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.metrics.Metrics;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.simulated.SimulatedDisk;
import org.signonce.runtime.simulated.SimulatedMachine;
import org.signonce.runtime.simulated.Simulation;
import org.signonce.runtime.storage.Storage;

/** Simulated groups of three gateways and a real ledger of two partitions, with scripted guarantors and watchtowers. */
public final class GatewayFixture {
    static final long LOCK_AMOUNT = 1_000_000;
    static final long PRICE = 280;
    static final int TIMEOUT_MILLIS = 300;
    static final long BATCH_INTERVAL_MILLIS = 1_000;
    static final long ACCEPT_MARGIN_MILLIS = 20_000;
    static final long LOCK_LIFETIME_MILLIS = 3_600_000;
    static final long MAX_LOCK_LIFETIME_MILLIS = 2 * LOCK_LIFETIME_MILLIS;
    static final Duration LONG_TIMEOUT = Duration.ofSeconds(60);

    public final TestNetwork keys;
    public final Simulation simulation;
    public final NetworkDirectory directory;
    final List<ScriptedGuarantor> guarantors = new ArrayList<>();
    final List<RecordingWatchtower> watchtowers = new ArrayList<>();
    final List<SimulatedMachine> gatewayMachines = new ArrayList<>();
    public final List<SimulatedMachine> ledgerMachines = new ArrayList<>();
    final GatewayNode[] gateways;
    final Map<Integer, Metrics> metricsByGateway = new HashMap<>();
    final Map<Integer, Environment> environmentsByGateway = new HashMap<>();
    final AcquirerSecrets secrets;
    public SigningKey reversalKey;
    public final TokenAuthority tokens;
    public final SigningKey merchant;
    final GatewayCredential terminal;
    final GatewayClient client;
    final LedgerClient ledger;
    /** Applies from the next {@link #startLedger}. */
    LedgerConfig ledgerConfig = LedgerConfig.createDefault();

    /** While false, each gateway serves what it receives, so that a test can have two groups work on one spend. */
    boolean takesForwards;

    private final long batchIntervalMillis;
    private GatewayConfig config;

    /** A lock, and the offset of its next payment. */
    final class Payer {
        final SigningKey key;
        final ProvenLock lock;
        private long nextOffset;

        Payer(SigningKey key, ProvenLock lock) {
            this.key = key;
            this.lock = lock;
        }

        /** Signs the next range over to the fixture's merchant. */
        Payment signPayment() {
            return signPayment(new Payee.Account(merchant.getPublicKey()));
        }

        /** Like {@link #signPayment()}, with a payment ID whose home is the group {@code groupIndex}. */
        Payment signPaymentWithHome(int groupIndex) {
            PaymentId paymentId;
            do {
                paymentId = PaymentId.createRandom(terminal.terminalId(), keys.random);
            } while (PaymentIdHome.selectGroup(keys.networkId, merchant.getPublicKey(), paymentId, gateways.length / 3)
                    != groupIndex);
            nextOffset += PRICE;
            return signRange(new Payee.Account(merchant.getPublicKey()), nextOffset - PRICE, PRICE, paymentId);
        }

        Payment signPayment(Payee payee) {
            nextOffset += PRICE;
            return signRange(payee, nextOffset - PRICE, PRICE);
        }

        Payment signInvoice(Invoice invoice) {
            nextOffset += invoice.amount();
            return signRange(
                    new Payee.Account(invoice.merchant()),
                    nextOffset - invoice.amount(),
                    invoice.amount(),
                    invoice.paymentId());
        }

        /** Signs another spend of the range that {@code payment} spends. */
        Payment signConflict(Payment payment) {
            return signRange(
                    payment.spend().payee(), payment.spend().inputs().getFirst().offset(), PRICE);
        }

        Payment signRange(Payee payee, long offset, long amount) {
            return signRange(payee, offset, amount, PaymentId.createRandom(terminal.terminalId(), keys.random));
        }

        /** Signs the next range for the invoice that {@code payment} pays. */
        Payment signAgain(Payment payment) {
            nextOffset += PRICE;
            return signRange(
                    payment.spend().payee(),
                    nextOffset - PRICE,
                    PRICE,
                    payment.spend().paymentId());
        }

        private Payment signRange(Payee payee, long offset, long amount, PaymentId paymentId) {
            Spend spend = new Spend(
                    keys.networkId,
                    key.getPublicKey(),
                    lock.lock().committeeId(),
                    List.of(new Input(lock.lock().computeId(keys.networkId), offset, amount)),
                    payee,
                    paymentId);
            return new Payment(spend.sign(key), List.of(lock));
        }
    }

    public GatewayFixture(long seed) {
        this(seed, Map.of());
    }

    GatewayFixture(long seed, Map<String, Object> configOverrides) {
        this(seed, configOverrides, 1);
    }

    /** {@code configOverrides} has the keys of a configuration file. Gateways 0 to 2 form the first group. */
    GatewayFixture(long seed, Map<String, Object> configOverrides, int groupCount) {
        this(seed, configOverrides, groupCount, new TestNetwork(seed));
    }

    GatewayFixture(long seed, Map<String, Object> configOverrides, int groupCount, TestNetwork keys) {
        this(seed, configOverrides, groupCount, keys, BATCH_INTERVAL_MILLIS);
    }

    GatewayFixture(
            long seed,
            Map<String, Object> configOverrides,
            int groupCount,
            TestNetwork keys,
            long batchIntervalMillis) {
        this.batchIntervalMillis = batchIntervalMillis;
        gateways = new GatewayNode[3 * groupCount];
        this.keys = keys;
        simulation = new Simulation(seed, keys.networkId);
        config = Json.applyOverrides(
                "test", GatewayConfig.DEFAULTS, Json.getMapper().valueToTree(configOverrides), GatewayConfig.class);
        secrets = new AcquirerSecrets(TokenAuthority.generateSecret(keys.random), () -> reversalKey);
        reversalKey = keys.createKey();
        tokens = new TokenAuthority(secrets.tokenSecret());
        merchant = keys.createKey();
        terminal = tokens.issueTerminalCredential(merchant.getPublicKey(), 7);
        directory = createMachines();
        Environment clientEnvironment = simulation.addClientMachine("client").boot();
        client = new GatewayClient(clientEnvironment);
        ledger = new LedgerClient(clientEnvironment, directory);
        for (SimulatedMachine machine : ledgerMachines) {
            Storage storage = machine.boot().getStorage();
            simulation.awaitCompletion(done -> LedgerNode.initialize(storage, directory, machine.getEndpoint(), done));
            machine.kill();
        }
        startLedger();
        for (int index = 0; index < gateways.length; index++) {
            replaceGatewayDisk(index);
            startGateway(index);
        }
        submitOperation(new Operation.Issue(keys.issuerKey.getPublicKey(), 1L << 50), keys.issuerKey);
        submitOperation(new Operation.RegisterReversalKey(secrets.reversalKey().getPublicKey()), merchant);
        runBatches(2);
        awaitReady();
    }

    void awaitReady() {
        simulation.runUntil(() -> Arrays.stream(gateways).allMatch(GatewayNode::isReady), LONG_TIMEOUT);
    }

    private NetworkDirectory createMachines() {
        List<NetworkDirectory.Operator> operators = new ArrayList<>();
        for (SigningKey key : keys.operatorKeys) {
            ScriptedGuarantor guarantor = new ScriptedGuarantor(simulation, "operator-" + guarantors.size(), key);
            guarantors.add(guarantor);
            operators.add(new NetworkDirectory.Operator(
                    guarantor.endpoint.organization(), key.getPublicKey(), List.of(guarantor.endpoint)));
        }
        for (int index = 0; index < 2; index++) {
            ledgerMachines.add(simulation.addMachine(new Endpoint("ledger", "ledger-" + index, 7000)));
            watchtowers.add(new RecordingWatchtower(simulation, "watchtower-" + index));
        }
        for (int index = 0; index < gateways.length; index++) {
            gatewayMachines.add(simulation.addMachine(new Endpoint("acquirer", "gateway-" + index, 7000)));
        }
        return new NetworkDirectory(
                new NetworkParameters(
                        keys.networkId,
                        keys.ledgerKey.getPublicKey(),
                        keys.issuerKey.getPublicKey(),
                        Simulation.START_WALL_MILLIS,
                        batchIntervalMillis,
                        1,
                        ACCEPT_MARGIN_MILLIS * batchIntervalMillis / BATCH_INTERVAL_MILLIS,
                        MAX_LOCK_LIFETIME_MILLIS),
                List.of(),
                operators,
                List.of(keys.committee),
                ledgerMachines.stream()
                        .map(machine -> new NetworkDirectory.LedgerPartition(machine.getEndpoint(), null))
                        .toList(),
                gatewayMachines.stream()
                        .map(SimulatedMachine::getEndpoint)
                        .gather(Gatherers.windowFixed(3))
                        .map(NetworkDirectory.GatewayGroup::new)
                        .toList(),
                List.of(new NetworkDirectory.WatchtowerGroup(watchtowers.stream()
                        .map(watchtower -> watchtower.endpoint)
                        .toList())));
    }

    void startLedger() {
        for (SimulatedMachine machine : ledgerMachines) {
            new LedgerNode(machine.boot(), ledgerConfig, directory, keys.ledgerKey, machine.getEndpoint()).start();
        }
    }

    void stopLedger() {
        ledgerMachines.forEach(SimulatedMachine::kill);
    }

    void startGateway(int index) {
        SimulatedMachine machine = gatewayMachines.get(index);
        Environment environment = gateways.length == 3
                ? machine.boot()
                : ForwardRefusingEnvironment.wrap(machine.boot(), () -> !takesForwards);
        environmentsByGateway.put(index, environment);
        metricsByGateway.put(index, environment.getMetrics());
        gateways[index] = new GatewayNode(environment, config, directory, machine.getEndpoint(), secrets);
        gateways[index].start();
    }

    void restartGateway(int index, boolean isDiskLost) {
        gatewayMachines.get(index).losePower();
        if (isDiskLost) {
            replaceGatewayDisk(index);
        }
        startGateway(index);
    }

    /** Restarts every gateway with these keys of its configuration changed. */
    void reconfigureGateways(Map<String, Object> configOverrides) {
        reconfigureGateways(configOverrides, gateways.length);
    }

    /** Restarts only the first {@code count} gateways. */
    void reconfigureGateways(Map<String, Object> configOverrides, int count) {
        config =
                Json.applyOverrides("test", config, Json.getMapper().valueToTree(configOverrides), GatewayConfig.class);
        for (int index = 0; index < count; index++) {
            restartGateway(index, false);
        }
        awaitReady();
    }

    /** Gives a stopped gateway a new, initialized disk. */
    void replaceGatewayDisk(int index) {
        SimulatedMachine machine = gatewayMachines.get(index);
        machine.replaceDisk(new SimulatedDisk());
        GatewayNode.initialize(machine.boot().getStorage());
        machine.kill();
    }

    /** Drops the requests and responses of the named methods. */
    Cancellable dropMethods(String... methodNames) {
        return simulation
                .getNetwork()
                .dropMessages(message ->
                        List.of(methodNames).contains(message.request().method().name()));
    }

    Endpoint getGateway(int index) {
        return gatewayMachines.get(index).getEndpoint();
    }

    Payer createPayer() {
        return createPayer(0, LOCK_LIFETIME_MILLIS);
    }

    /** Funds a lock whose fallback time is {@code lifetimeMillis} from now, and waits for its confirmation. */
    Payer createPayer(int committeeId, long lifetimeMillis) {
        SigningKey key = keys.createKey();
        LockTerms terms = new LockTerms(key.getPublicKey(), committeeId, simulation.getWallMillis() + lifetimeMillis);
        SignedOperation funding =
                submitOperation(new Operation.FundLocks(List.of(new LockOrder(terms, LOCK_AMOUNT))), keys.issuerKey);
        Hash lockId = funding.getFundedLocks(keys.networkId).getFirst().computeId(keys.networkId);
        runBatches(2);
        LockStatus status = awaitResult(callback -> ledger.getLock(committeeId, key.getPublicKey(), lockId, callback));
        return new Payer(key, new ProvenLock(status.lock(), status.proof()));
    }

    public SignedOperation submitOperation(Operation operation, SigningKey signer) {
        return submitOperation(operation, signer, Outcome.APPLIED);
    }

    SignedOperation submitOperation(Operation operation, SigningKey signer, Outcome expected) {
        SignedOperation signed = ledger.signOperation(operation, signer);
        Decision decision = awaitResult(callback -> ledger.submitOperation(signed, callback));
        assertThat(decision.outcome()).isEqualTo(expected);
        return signed;
    }

    PaymentRequest createRequest(Payment payment) {
        return PaymentRequest.ofTerminal(terminal, payment, payment.spend().amount(), TIMEOUT_MILLIS);
    }

    PaymentOutcome submitPayment(Payment payment) {
        return submitPayment(0, createRequest(payment));
    }

    PaymentOutcome submitPayment(int gatewayIndex, PaymentRequest request) {
        return awaitOutcome(callback -> client.submitPayments(getGateway(gatewayIndex), List.of(request), callback));
    }

    /** Reverses as an SDK terminal does, which does not wait for finality. */
    SettlementOutcome reversePayment(int gatewayIndex, ReversalRequest request) {
        return reversePayment(gatewayIndex, request, false);
    }

    SettlementOutcome reversePayment(int gatewayIndex, ReversalRequest request, boolean awaitsFinality) {
        List<NamedReversal> reversals = List.of(NamedReversal.ofCheckedSpend(request, awaitsFinality));
        return awaitOutcome(
                callback -> client.reverseTaps(getGateway(gatewayIndex), reversals, Duration.ofSeconds(4), callback));
    }

    /** Repeats a reversal, at one gateway after another, until it is final, as a terminal does. */
    void reverseUntilFinal(Payment payment, int gatewayIndex, Consumer<SettlementOutcome> callback) {
        List<NamedReversal> requests =
                List.of(NamedReversal.ofCheckedSpend(new ReversalRequest(terminal, payment), false));
        client.reverseTaps(getGateway(gatewayIndex), requests, Duration.ofSeconds(1), (_, outcome) -> {
            if (outcome.isRetryable()) {
                simulation.schedule(
                        Duration.ofMillis(200),
                        () -> reverseUntilFinal(payment, (gatewayIndex + 1) % gateways.length, callback));
            } else {
                callback.accept(outcome);
            }
        });
    }

    SpendStatus getSpendStatus(Payment payment) {
        return awaitResult(callback -> ledger.getSpendStatus(payment.spend(), callback));
    }

    AccountStatus getAccount(SigningKey account) {
        return awaitResult(callback -> ledger.getAccount(account.getPublicKey(), callback));
    }

    public long getBalance(SigningKey account) {
        return getAccount(account).balance();
    }

    void setBehavior(ScriptedGuarantor.Behavior behavior, int... operatorIndexes) {
        Arrays.stream(operatorIndexes).forEach(index -> guarantors.get(index).behavior = behavior);
    }

    int countRequestedVotes() {
        return guarantors.stream()
                .mapToInt(guarantor -> guarantor.requestedCount)
                .sum();
    }

    public SigningKey rotateKey() {
        SigningKey identityKey = keys.createKey();
        SigningKey newKey = keys.createKey();
        submitOperation(
                new Operation.RegisterAcquirer(identityKey.getPublicKey(), reversalKey.getPublicKey()), keys.issuerKey);
        submitOperation(
                new Operation.RotateReversalKey(reversalKey.getPublicKey(), newKey.getPublicKey()), identityKey);
        return newKey;
    }

    public void runBatches(int batchCount) {
        simulation.runFor(Duration.ofMillis(batchCount * batchIntervalMillis + 100));
    }

    long getNowMillis() {
        return simulation.getNowNanos() / 1_000_000;
    }

    <T> T awaitOutcome(Consumer<GatewayClient.OutcomeCallback<T>> operation) {
        return simulation.<T>await(callback -> operation.accept((_, outcome) -> callback.accept(outcome)));
    }

    private <T> T awaitResult(Consumer<Consumer<CallResult<T>>> operation) {
        return simulation.await(operation).getOrThrow();
    }
}
