package org.signonce.simulator.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.simulator.format.StoredNetwork.TIMEOUT;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.gateway.GatewayClient;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.gateway.replication.HomeMethods;
import org.signonce.gateway.store.Fingerprints;
import org.signonce.gateway.store.PaymentIdEntries;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.NamedReversal;
import org.signonce.protocol.api.gateway.PaymentOutcome;
import org.signonce.protocol.api.gateway.PaymentRequest;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.simulator.guarantor.Decorators;
import org.signonce.simulator.network.BlockingLedger;

/**
 * Like {@link StoredDataTest}, for two gateway groups. Every gateway has assigned payment IDs, holds a certificate that the
 * ledger lacks, and has voided a spend that is not returned.
 */
class StoredGatewayWorkTest {
    private static final Path VERSION_4_ARCHIVE = Path.of("src/test/resources/stored-gateway-work-4.zip");
    private static final long LOCK_AMOUNT = 50_000;
    private static final long PRICE = 100;
    private static final long VOIDED_PRICE = 7;
    private static final Duration SETTLEMENT_DELAY = Duration.ofSeconds(3);
    private static final List<String> QUORUM_OPERATORS = List.of("operator-0", "operator-1", "operator-2");

    /** What the writer of an archive knew. */
    record Facts(
            long elapsedNanos,
            List<String> settledPayments,
            List<String> unsettledPayments,
            List<String> voidedPayments) {}

    @ParameterizedTest
    @ValueSource(ints = {4, 5})
    void opensTheDataOfEachVersion(int version) throws IOException {
        checkArchive(Path.of("src/test/resources/stored-gateway-work-%d.zip".formatted(version)));
    }

    /**
     * The gateways stay in layout 0, as during an upgrade, because {@code oldCount} members of each group answer the status call like
     * 0.4.0. If all three do, the other group assigns IDs there by the method of that release.
     */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void groupsAcceptOneSpendOfAnIdBeforeTheLastGatewayIsUpgraded(int oldCount) throws IOException {
        var network = new StoredNetwork(2);
        Facts facts = loadArchive(network, VERSION_4_ARCHIVE);
        List<Endpoint> gateways = listGateways(network);
        network.testbed.environmentDecorator = (endpoint, environment) -> gateways.contains(endpoint)
                        && gateways.indexOf(endpoint) % 3 < oldCount
                ? Decorators.wrapHandler(
                        environment,
                        HomeMethods.GET_STATUS,
                        _ -> (_, _, responder) -> responder.fail(ErrorCode.UNKNOWN_METHOD, "this gateway runs 0.4.0"))
                : environment;
        network.servers.start();
        network.openClients();

        List<Payment> accepted = Stream.concat(facts.settledPayments().stream(), sellAtEveryGateway(network).stream())
                .map(network::parsePayment)
                .toList();

        long unusedOffset = LOCK_AMOUNT / 2;
        for (Payment payment : accepted) {
            for (Endpoint gateway : gateways) {
                assertThat(submitPayment(network, gateway, createSecondSpend(network, payment, unusedOffset)))
                        .isEqualTo(PaymentOutcome.PENDING);
                unusedOffset += PRICE;
            }
        }
    }

    @Test
    void gatewayOfVersion4LearnsOfAnotherSpendFromAnUpgradedGroup() throws IOException {
        var network = new StoredNetwork(2);
        Payment payment = network.parsePayment(
                loadArchive(network, VERSION_4_ARCHIVE).settledPayments().getFirst());
        network.servers.start();
        var fingerprints =
                new Fingerprints(network.testbed.acquirerSecrets.deriveFingerprintSeed(network.testbed.networkId));
        long key = fingerprints.computeKey(payment.spend());
        long secondValue =
                fingerprints.computeValue(createSecondSpend(network, payment, 1).spend());
        var request = new PaymentIdEntries(
                new long[] {key, fingerprints.computeValue(payment.spend()), key, secondValue, key + 1, secondValue});
        var codec = new Codec<PaymentIdEntries>(
                (writer, entries) -> entries.writeWithoutSlots(writer), PaymentIdEntries::readWithoutSlots);
        var method = new Method<>(445, "gateway.check_payment_ids", Access.SAME_ORGANIZATION, codec, codec);
        Endpoint gateway = listGateways(network).getFirst();
        var caller = network.simulation
                .addMachine(new Endpoint(gateway.organization(), "old-gateway", 1))
                .boot();

        CallResult<PaymentIdEntries> contradicted = network.simulation.await(
                callback -> caller.getNetwork().call(gateway, method, request, TIMEOUT, callback));

        assertThat(contradicted.getOrThrow().keysAndValues()).containsExactly(key, secondValue);
    }

    @Test
    void opensTheDataOfTheCurrentCode() throws IOException {
        Path archive = Path.of("target/stored-gateway-work.zip");
        Files.deleteIfExists(archive);
        try (FileSystem files = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            writeData(files.getPath("/"));
        }
        checkArchive(archive);
    }

    private static void writeData(Path directory) throws IOException {
        var network = new StoredNetwork(2);
        network.servers.start();
        network.openClients();
        var ledger = new BlockingLedger(network.testbed);
        network.registerMerchantAndFundWallet(ledger, LOCK_AMOUNT);
        List<String> settled = sellAtEveryGateway(network);
        network.simulation.runFor(SETTLEMENT_DELAY);

        QUORUM_OPERATORS.forEach(network::stopOrganization);
        List<String> voided = new ArrayList<>();
        for (Endpoint gateway : listGateways(network)) {
            Payment payment = network.signPayment(VOIDED_PRICE);
            assertThat(submitPayment(network, gateway, payment)).isNotEqualTo(PaymentOutcome.ACCEPTED);
            assertThat(reverseTap(network, gateway, payment).state()).isEqualTo(SettlementOutcome.State.VOIDED);
            network.simulation.runFor(SETTLEMENT_DELAY);
            assertThat(ledger.getSpendStatus(payment.spend()).reversal()).isNotNull();
            voided.add(StoredNetwork.formatPayment(payment));
        }
        assertThat(getReturnedAmount(network, ledger)).isZero();

        network.stopOrganization("ledger");
        QUORUM_OPERATORS.forEach(network::startOrganization);
        network.simulation.runFor(SETTLEMENT_DELAY.multipliedBy(3));
        List<String> unsettled = sellAtEveryGateway(network);

        network.save(directory);
        var facts = new Facts(network.simulation.getNowNanos(), settled, unsettled, voided);
        Files.writeString(directory.resolve("facts.json"), Json.format(facts));
    }

    private static Facts loadArchive(StoredNetwork network, Path archive) throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            Facts facts = Json.read(files.getPath("facts.json"), Facts.class);
            network.load(files.getPath("/"));
            network.simulation.runFor(Duration.ofNanos(facts.elapsedNanos()));
            return facts;
        }
    }

    private static void checkArchive(Path archive) throws IOException {
        var network = new StoredNetwork(2);
        Facts facts = loadArchive(network, archive);
        List<Payment> accepted = Stream.concat(facts.settledPayments().stream(), facts.unsettledPayments().stream())
                .map(network::parsePayment)
                .toList();
        network.servers.start();
        var ledger = new BlockingLedger(network.testbed);
        PublicKey merchant = network.merchantKey.getPublicKey();

        // No client runs, so only the servers' stored data can settle and return these payments.
        network.simulation.runFor(TIMEOUT);
        assertThat(ledger.getAccount(merchant).balance()).isEqualTo(accepted.size() * PRICE);
        assertThat(getReturnedAmount(network, ledger))
                .isEqualTo(facts.voidedPayments().size() * VOIDED_PRICE);

        long unusedOffset = LOCK_AMOUNT / 2;
        for (Payment payment : accepted) {
            for (Endpoint gateway : listGateways(network)) {
                Payment secondSpend = createSecondSpend(network, payment, unusedOffset);
                unusedOffset += PRICE;
                assertThat(submitPayment(network, gateway, secondSpend)).isNotEqualTo(PaymentOutcome.ACCEPTED);
                assertThat(submitPayment(network, gateway, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
            }
        }
        network.openClients();
        int newCount = sellAtEveryGateway(network).size();
        network.simulation.runFor(SETTLEMENT_DELAY);
        assertThat(ledger.getAccount(merchant).balance()).isEqualTo((accepted.size() + newCount) * PRICE);
    }

    private static List<String> sellAtEveryGateway(StoredNetwork network) {
        List<String> payments = new ArrayList<>();
        for (Endpoint gateway : listGateways(network)) {
            Payment payment = network.signPayment(PRICE);
            assertThat(submitPayment(network, gateway, payment)).isEqualTo(PaymentOutcome.ACCEPTED);
            payments.add(StoredNetwork.formatPayment(payment));
        }
        return payments;
    }

    /** Returns a valid payment with the payment ID of {@code payment}, and the coins from {@code offset} on. */
    private static Payment createSecondSpend(StoredNetwork network, Payment payment, long offset) {
        Spend first = payment.spend();
        var second = new Spend(
                network.testbed.networkId,
                first.owner(),
                first.committeeId(),
                List.of(new Input(first.inputs().getFirst().lockId(), offset, first.amount())),
                first.payee(),
                first.paymentId());
        return new Payment(second.sign(network.ownerKey), payment.locks());
    }

    private static PaymentOutcome submitPayment(StoredNetwork network, Endpoint gateway, Payment payment) {
        var request = PaymentRequest.ofTerminal(
                network.credential, payment, payment.spend().amount(), 2_000);
        var client = new GatewayClient(network.bootClient());
        return network.simulation.await(
                callback -> client.submitPayments(gateway, List.of(request), (_, outcome) -> callback.accept(outcome)));
    }

    private static SettlementOutcome reverseTap(StoredNetwork network, Endpoint gateway, Payment payment) {
        var reversal = NamedReversal.ofCheckedSpend(
                new ReversalRequest(network.credential, payment), /* awaitsFinality= */ false);
        var client = new GatewayClient(network.bootClient());
        return network.simulation.await(callback ->
                client.reverseTaps(gateway, List.of(reversal), TIMEOUT, (_, outcome) -> callback.accept(outcome)));
    }

    private static long getReturnedAmount(StoredNetwork network, BlockingLedger ledger) {
        PublicKey owner = network.ownerKey.getPublicKey();
        var client =
                new LedgerClient(network.bootClient(), network.testbed.directory).setReaderKey(() -> network.ownerKey);
        CallResult<Funds> funds = network.simulation.await(
                callback -> client.watchFunds(new FundsQuery(0, owner, List.of(), 0, 0), callback));
        return ledger.getAccount(owner).balance() + funds.getOrThrow().returnBalance();
    }

    private static List<Endpoint> listGateways(StoredNetwork network) {
        return network.testbed.directory.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .toList();
    }
}
