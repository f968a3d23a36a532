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
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.ledger.Funds;
import org.signonce.protocol.api.ledger.FundsQuery;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.simulator.network.BlockingLedger;

/**
 * Like {@link StoredDataTest}, for what is stored about reversals: the guarantors' marks, the gateways' pending completions
 * and the ledger's current, replaced and revoked reversal keys.
 */
class StoredReversalsTest {
    private static final long LOCK_AMOUNT = 50_000;
    private static final long KEPT_PRICE = 1_000;
    private static final Duration SETTLEMENT_DELAY = Duration.ofSeconds(3);
    private static final SigningKey REVOKED_KEY = SigningKey.generate(new SplittableRandom(4));
    private static final SigningKey NEWEST_KEY = SigningKey.generate(new SplittableRandom(5));
    private static final SigningKey IDENTITY_KEY = SigningKey.generate(new SplittableRandom(6));

    /**
     * What the writer of an archive knew.
     *
     * @param keptPayment settled and never reversed
     * @param markedPayments finally reversed, one after its settlement and one before
     * @param incompletePayment voided while its committee had no quorum
     * @param unsentPayment failed, and its reversal is only on the terminal's disk
     */
    record Facts(
            long elapsedNanos,
            String keptPayment,
            List<String> markedPayments,
            String incompletePayment,
            String unsentPayment) {}

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void opensTheDataOfEachVersion(int version) throws IOException {
        checkArchive(Path.of("src/test/resources/stored-reversals-%d.zip".formatted(version)));
    }

    @Test
    void opensTheDataOfTheCurrentCode() throws IOException {
        Path archive = Path.of("target/stored-reversals.zip");
        Files.deleteIfExists(archive);
        try (FileSystem files = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            writeData(files.getPath("/"));
        }
        checkArchive(archive);
    }

    private static void writeData(Path directory) throws IOException {
        var network = new StoredNetwork();
        network.servers.start();
        network.openClients();
        var ledger = new BlockingLedger(network.testbed);
        PublicKey gatewayKey = network.testbed.reversalKey.getPublicKey();
        ledger.submitOperation(
                new Operation.RegisterAcquirer(IDENTITY_KEY.getPublicKey(), REVOKED_KEY.getPublicKey()),
                network.testbed.issuerKey);
        ledger.submitOperation(new Operation.RotateReversalKey(REVOKED_KEY.getPublicKey(), gatewayKey), IDENTITY_KEY);
        network.registerMerchantAndFundWallet(ledger, LOCK_AMOUNT);

        Payment kept = network.sell(KEPT_PRICE).payment();
        List<Payment> marked = List.of(network.sell(1).payment(), network.signPayment(2));
        network.simulation.runFor(SETTLEMENT_DELAY);
        marked.forEach(
                payment -> assertThat(network.reverseFinally(payment).refusal()).isNull());

        List.of("operator-0", "operator-1", "operator-2").forEach(network::stopOrganization);
        Payment incomplete = network.sell(4).payment();
        network.simulation.runFor(SETTLEMENT_DELAY);
        assertThat(ledger.getSpendStatus(incomplete.spend()).reversal()).isNotNull();
        assertThat(ledger.getSpendStatus(incomplete.spend()).certificate()).isNull();

        network.stopOrganization("acquirer");
        Payment unsent = network.sell(8).payment();
        assertThat(network.terminal.getPendingReversalCount()).isEqualTo(1);
        ledger.submitOperation(new Operation.RotateReversalKey(gatewayKey, NEWEST_KEY.getPublicKey()), IDENTITY_KEY);
        network.simulation.runFor(SETTLEMENT_DELAY);

        network.save(directory);
        var facts = new Facts(
                network.simulation.getNowNanos(),
                StoredNetwork.formatPayment(kept),
                marked.stream().map(StoredNetwork::formatPayment).toList(),
                StoredNetwork.formatPayment(incomplete),
                StoredNetwork.formatPayment(unsent));
        Files.writeString(directory.resolve("facts.json"), Json.format(facts));
    }

    private static void checkArchive(Path archive) throws IOException {
        var network = new StoredNetwork();
        Facts facts;
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            facts = Json.read(files.getPath("facts.json"), Facts.class);
            network.load(files.getPath("/"));
        }
        network.simulation.runFor(Duration.ofNanos(facts.elapsedNanos()));
        network.servers.start();
        var ledger = new BlockingLedger(network.testbed);

        List<Payment> reversed = new ArrayList<>(
                facts.markedPayments().stream().map(network::parsePayment).toList());
        reversed.forEach(payment -> checkMarks(network, payment));

        var reversalOfKeptPayment =
                new Operation.Reverse(network.parsePayment(facts.keptPayment()).spend());
        assertThat(ledger.tryOperation(reversalOfKeptPayment, REVOKED_KEY)
                        .outcome()
                        .isRefusal())
                .isTrue();
        assertThat(ledger.getAccount(network.merchantKey.getPublicKey()).reversalKey())
                .isEqualTo(NEWEST_KEY.getPublicKey());

        // No client runs yet, so only the stored completion can return this payment.
        reversed.add(network.parsePayment(facts.incompletePayment()));
        checkBalances(network, ledger, reversed);

        assertThat(ledger.tryOperation(reversalOfKeptPayment, network.testbed.reversalKey)
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        network.testbed.reversalKey = NEWEST_KEY;
        network.openClients();
        reversed.add(network.parsePayment(facts.unsentPayment()));
        checkBalances(network, ledger, reversed);
    }

    private static void checkMarks(StoredNetwork network, Payment payment) {
        var guarantors = new GuarantorClient(network.bootClient(), network.testbed.directory);
        List<VoteOutcome> outcomes = new ArrayList<>();
        for (SigningKey operator : network.testbed.operatorKeys) {
            outcomes.addAll(network.simulation.<List<VoteOutcome>>await(
                    callback -> guarantors.requestVotes(operator.getPublicKey(), List.of(payment), TIMEOUT, callback)));
        }
        assertThat(outcomes)
                .filteredOn(outcome ->
                        outcome instanceof VoteOutcome.Refused refused && refused.code() == RefusalCode.REVERSED)
                .hasSizeGreaterThanOrEqualTo(
                        network.testbed.directory.committees().getFirst().threshold());
    }

    private static void checkBalances(StoredNetwork network, BlockingLedger ledger, List<Payment> reversed) {
        network.simulation.runFor(SETTLEMENT_DELAY.multipliedBy(2));
        PublicKey owner = network.ownerKey.getPublicKey();
        var client =
                new LedgerClient(network.bootClient(), network.testbed.directory).setReaderKey(() -> network.ownerKey);
        CallResult<Funds> funds = network.simulation.await(
                callback -> client.watchFunds(new FundsQuery(0, owner, List.of(), 0, 0), callback));
        // A wallet of an earlier release has no return balance, so its returns reach the account.
        assertThat(ledger.getAccount(owner).balance() + funds.getOrThrow().returnBalance())
                .isEqualTo(reversed.stream()
                        .mapToLong(payment -> payment.spend().amount())
                        .sum());
        assertThat(ledger.getAccount(network.merchantKey.getPublicKey()).balance())
                .isEqualTo(KEPT_PRICE);
    }
}
