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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.guarantor.GuarantorClient;
import org.signonce.client.guarantor.VoteOutcome;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.SignedRoot;
import org.signonce.protocol.Spend;
import org.signonce.protocol.VoteTree;
import org.signonce.protocol.api.watchtower.FeedCursor;
import org.signonce.protocol.api.watchtower.FeedPage;
import org.signonce.protocol.api.watchtower.FeedQuery;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.simulator.network.BlockingLedger;

/**
 * Starts every role on data directories that an earlier release wrote after a power loss, and checks that each fact in
 * them takes effect. Never replace a released archive; after a format change, add the one from {@code target}.
 */
class StoredDataTest {
    private static final long LOCK_AMOUNT = 50_000;
    private static final long PRICE = 100;
    private static final int SETTLED_COUNT = 60;
    private static final int UNSETTLED_COUNT = 3;

    /** What the writer of an archive knew. The last payment failed, and its reversal is only on the terminal's disk. */
    record Facts(long elapsedNanos, long batchHeight, Hash batchHash, List<String> payments) {}

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5})
    void opensTheDataOfEachVersion(int version) throws IOException {
        checkArchive(Path.of("src/test/resources/stored-data-%d.zip".formatted(version)));
    }

    @Test
    void opensTheDataOfTheCurrentCode() throws IOException {
        Path archive = Path.of("target/stored-data.zip");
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
        network.registerMerchantAndFundWallet(ledger, LOCK_AMOUNT);

        List<Payment> payments = new ArrayList<>();
        sellAccepted(network, SETTLED_COUNT, payments);
        network.simulation.runFor(Duration.ofSeconds(3));
        long height = ledger.getSpendStatus(payments.getLast().spend()).confirmedHeight();
        Hash batchHash = getBatchHash(network, ledger, height);
        network.stopOrganization("ledger");
        sellAccepted(network, UNSETTLED_COUNT, payments);
        network.stopOrganization("acquirer");
        StoredNetwork.Sale failed = network.sell(PRICE);
        assertThat(failed.result().isAccepted()).isFalse();
        payments.add(failed.payment());

        var watchtowers = new WatchtowerClient(network.bootClient(), network.testbed.directory);
        Evidence evidence = createEvidence(network, payments.getFirst());
        for (Endpoint watchtower : watchtowers.listWatchtowers()) {
            network.simulation
                    .<CallResult<Empty>>await(callback -> watchtowers.submitEvidence(watchtower, evidence, callback))
                    .getOrThrow();
        }
        network.simulation.runFor(Duration.ofSeconds(1));

        network.save(directory);
        List<String> encodedPayments =
                payments.stream().map(StoredNetwork::formatPayment).toList();
        var facts = new Facts(network.simulation.getNowNanos(), height, batchHash, encodedPayments);
        Files.writeString(directory.resolve("facts.json"), Json.format(facts));
        Files.writeString(directory.resolve("network.json"), Json.format(network.testbed.directory));
    }

    private static void checkArchive(Path archive) throws IOException {
        var network = new StoredNetwork();
        Facts facts;
        try (FileSystem files = FileSystems.newFileSystem(archive)) {
            assertThat(NetworkDirectory.read(files.getPath("network.json"))).isEqualTo(network.testbed.directory);
            facts = Json.read(files.getPath("facts.json"), Facts.class);
            network.load(files.getPath("/"));
        }
        List<Payment> payments =
                facts.payments().stream().map(network::parsePayment).toList();
        List<Payment> accepted = payments.subList(0, payments.size() - 1);
        network.simulation.runFor(Duration.ofNanos(facts.elapsedNanos()));

        network.openClients();
        assertThat(network.wallet.getBalance().spendable()).isEqualTo(LOCK_AMOUNT - payments.size() * PRICE);
        assertThat(network.terminal.getPendingReversalCount()).isEqualTo(1);
        network.servers.start();
        Environment client = network.bootClient();
        checkEvidence(network, client, createEvidence(network, payments.getFirst()));
        network.simulation.runFor(TIMEOUT);

        var ledger = new BlockingLedger(network.testbed);
        assertThat(getBatchHash(network, ledger, facts.batchHeight())).isEqualTo(facts.batchHash());
        assertThat(ledger.getAccount(network.merchantKey.getPublicKey()).balance())
                .isEqualTo(accepted.size() * PRICE);
        assertThat(ledger.getSpendStatus(payments.getLast().spend()).reversal()).isNotNull();
        checkSignedRanges(network, client, accepted);
        assertThat(network.sell(PRICE).result().isAccepted()).isTrue();
        network.simulation.runFor(Duration.ofSeconds(3));
        // Only the current rules reserve a payment.
        assertThat(ledger.getAccountDetails(network.merchantKey.getPublicKey()).reservedAmount())
                .isGreaterThanOrEqualTo(PRICE);
    }

    private static void checkEvidence(StoredNetwork network, Environment client, Evidence expected) {
        var watchtowers = new WatchtowerClient(client, network.testbed.directory);
        for (Endpoint watchtower : watchtowers.listWatchtowers()) {
            CallResult<FeedPage> page = network.simulation.await(
                    callback -> watchtowers.readFeed(watchtower, new FeedQuery(FeedCursor.START, false, 0), callback));
            assertThat(page.getOrThrow().evidence()).map(Evidence::encode).containsExactly(expected.encode());
        }
    }

    private static void checkSignedRanges(StoredNetwork network, Environment client, List<Payment> accepted) {
        var guarantors = new GuarantorClient(client, network.testbed.directory);
        List<Payment> conflicts = accepted.stream()
                .map(payment -> createConflict(network, payment))
                .toList();
        for (SigningKey operator : network.testbed.operatorKeys) {
            List<VoteOutcome> outcomes = new ArrayList<>();
            guarantors.requestVotes(operator.getPublicKey(), conflicts, TIMEOUT, outcomes::addAll);
            network.simulation.runUntil(() -> outcomes.size() == conflicts.size(), TIMEOUT.multipliedBy(2));
            assertThat(outcomes)
                    .allMatch(outcome ->
                            outcome instanceof VoteOutcome.Refused refused && refused.code() == RefusalCode.CONFLICT);
        }
    }

    private static void sellAccepted(StoredNetwork network, int count, List<Payment> payments) {
        for (int index = 0; index < count; index++) {
            StoredNetwork.Sale sale = network.sell(PRICE);
            assertThat(sale.result().isAccepted()).isTrue();
            payments.add(sale.payment());
        }
    }

    private static Payment createConflict(StoredNetwork network, Payment payment) {
        Spend original = payment.spend();
        var payee = new Payee.Account(original.owner());
        var conflict = new Spend(
                network.testbed.networkId,
                original.owner(),
                original.committeeId(),
                original.inputs(),
                payee,
                original.paymentId());
        return new Payment(conflict.sign(network.ownerKey), payment.locks());
    }

    private static Evidence createEvidence(StoredNetwork network, Payment payment) {
        Spend conflict = createConflict(network, payment).spend();
        var tree = VoteTree.build(network.testbed.networkId, List.of(payment.id(), conflict.id()));
        SignedRoot root = SignedRoot.sign(tree, network.testbed.operatorKeys.getLast());
        return new Evidence.DoubleVote(payment.spend(), root.getVote(0), conflict, root.getVote(1));
    }

    private static Hash getBatchHash(StoredNetwork network, BlockingLedger ledger, long height) {
        return ledger.getBatch(0, height).header().header().computeHash(network.testbed.networkId);
    }
}
