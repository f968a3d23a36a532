package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.signonce.systemtests.ClusterExtension.TIMEOUT;
import static org.signonce.systemtests.ClusterExtension.generateKey;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.cli.common.ExitCode;
import org.signonce.client.Bank;
import org.signonce.client.Wallet;
import org.signonce.client.bank.BankResult;
import org.signonce.client.bank.SupplyStatement;
import org.signonce.client.wallet.Redemption;
import org.signonce.cluster.KeyFiles;
import org.signonce.cluster.NodeSpec;
import org.signonce.cluster.Role;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.Json;

@Timeout(value = 5, unit = TimeUnit.MINUTES)
class BankSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .operators(3)
            .committeeSize(3)
            .ledgerPartitions(2)
            .build());

    private Path directory;
    private Path keyFile;
    private SigningKey mintingKey;

    static Map<String, Object> signRedemption(ClusterExtension cluster, SigningKey key, String reference, long amount) {
        SignedOperation signed =
                cluster.getLedger().sign(new Operation.Redeem(new BankReference(reference), amount), key);
        return Map.of(
                "reference",
                reference,
                "amount",
                amount,
                "nonce",
                HexFormat.of().toHexDigits(signed.nonce()),
                "signature",
                HexFormat.of().formatHex(signed.signature().encode()));
    }

    @BeforeEach
    void registerMintingKey() throws Exception {
        directory = CLUSTER.createDirectory("bank");
        keyFile = directory.resolve("minting.key");
        mintingKey = KeyFiles.readOrGenerateSigningKey(keyFile);
        setCap(5_000);
    }

    @Test
    void eachReferenceMintsOnceWithinTheCapThroughALedgerCrash() throws Exception {
        List<PublicKey> accounts =
                Stream.generate(() -> generateKey().getPublicKey()).limit(10).toList();
        Path file = Files.writeString(
                directory.resolve("mints.csv"),
                IntStream.range(0, 3_000)
                        .mapToObj(index -> "=in-%s;%s;2\r\n"
                                .formatted(index, accounts.get(index % 10).toChecksummedHex()))
                        .collect(Collectors.joining("", "\uFEFFReference;Account;Amount\r\n", "")));

        CommandResult capped = runMint("--file", file);
        assertThat(capped.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(capped.parseStdout().get("minted_amount").asLong()).isEqualTo(5_000);
        assertThat(capped.parseStdout().get("refusals").findValuesAsText("code"))
                .hasSize(500)
                .containsOnly("cap_exceeded");

        setCap(6_010);
        var interrupted = CompletableFuture.supplyAsync(() -> runMint("--file", file), Thread::startVirtualThread);
        for (NodeSpec node : CLUSTER.getDeployment().listNodes(Role.LEDGER)) {
            CLUSTER.getCluster().killNode(node);
        }
        CLUSTER.getCluster().startAll(_ -> {});
        assertThat(interrupted.get().exitCode()).isIn(ExitCode.OK, ExitCode.UNAVAILABLE);
        assertThat(runMint("--file", file)
                        .requireSuccess()
                        .parseStdout()
                        .get("repeated_count")
                        .asLong())
                .isGreaterThanOrEqualTo(2_500);

        String account = accounts.getLast().toChecksummedHex();
        assertRefused(runMint("--reference", "=in-0", "--to", account, "--amount", 2), "reference_reused");
        assertRefused(runMint("--reference", "=in-9", "--to", account, "--amount", 3), "reference_reused");
        CLUSTER.runCommand("minter", "revoke", mintingKey.getPublicKey()).requireSuccess();
        assertRefused(runMint("--reference", "new", "--to", account, "--amount", 1), "unauthorized");
        assertRefused(CLUSTER.runCommand("bank", "redemptions", "--key-file", keyFile, "-o", "json"), "forbidden");
        assertRefused(CLUSTER.runCommand("bank", "lookup", "--reference", "new", "-o", "json"), "reference_not_found");
        assertThat(accounts).allMatch(key -> CLUSTER.getLedger().getAccount(key).balance() == 600);
        assertStatementReconciles();
    }

    @Test
    void merchantsAndWalletsRedeemOneReferenceAndTheCursorListsEachOnce() throws Exception {
        Path cursorFile = directory.resolve("cursor");
        listRedemptions(cursorFile);
        var merchant = new HttpMerchant(CLUSTER);
        var competitor = new HttpMerchant(CLUSTER);
        SigningKey scriptKey = generateKey();
        try (Bank bank = Bank.connect(CLUSTER.getNetwork(), mintingKey)) {
            bank.mint(new BankReference("shop"), merchant.key.getPublicKey(), 500);
            BankResult result = bank.mint(new BankReference("script"), scriptKey.getPublicKey(), 1_000);
            CLUSTER.getLedger().awaitConfirmed(result.height(), TIMEOUT);
        }
        Wallet wallet = CLUSTER.createFundedWallet(1_000);
        merchant.acceptPayment(merchant.signPayment(wallet, 100));

        Object body = signRedemption(CLUSTER, merchant.key, "007", 500);
        competitor.call("/v1/redemptions", body).requireError(400, "invalid_parameter", "signature");
        merchant.call("/v1/redemptions", signRedemption(CLUSTER, merchant.key, "007", 501))
                .requireError(409, "insufficient_funds", "amount");
        merchant.call("/v1/redemptions?reference=007", null).requireError(404, "reference_not_found", "reference");
        Redemption ofWallet = wallet.redeem(new BankReference("007"), 700);
        JsonNode ofMerchant = merchant.call("/v1/redemptions", body).requireSuccess();
        assertThat(merchant.call("/v1/redemptions", body).requireSuccess()).isEqualTo(ofMerchant);
        assertThat(merchant.call("/v1/redemptions", signRedemption(CLUSTER, merchant.key, "007", 500))
                        .requireSuccess()
                        .get("repeated")
                        .asBoolean())
                .isTrue();
        merchant.call("/v1/redemptions", signRedemption(CLUSTER, merchant.key, "007", 1))
                .requireError(409, "reference_reused", "reference");
        assertThat(merchant.get("/v1/redemptions?reference=007").get("id")).isEqualTo(ofMerchant.get("id"));
        assertThat(wallet.refresh().spendable()).isEqualTo(200);

        CLUSTER.getLedger().awaitConfirmed(ofMerchant.get("height").asLong(), TIMEOUT);
        assertThat(listRedemptions(cursorFile))
                .extracting(row -> row.get("id").asText())
                .containsExactlyInAnyOrder(
                        ofWallet.id().toString(), ofMerchant.get("id").asText());
        assertThat(merchant.call("/v1/settlement/report", null).text()).containsPattern("\"redemption\",[^\n]*,-500,");

        Processes.runProcess(
                SdkCopy.buildIn(CLUSTER.createDirectory("sdk")),
                "node",
                "target/test/system/redemption.js",
                CLUSTER.getDeployment().getNetworkFile(),
                HexFormat.of().formatHex(scriptKey.exportSeed()),
                directory);
        try (Bank bank = Bank.connect(CLUSTER.getNetwork(), mintingKey)) {
            long height = bank.findRedemption(scriptKey.getPublicKey(), new BankReference("ts-1"))
                    .orElseThrow()
                    .height();
            CLUSTER.getLedger().awaitConfirmed(height, TIMEOUT);
        }
        assertThat(listRedemptions(cursorFile))
                .extracting(row -> row.get("amount").asLong())
                .containsExactly(600L);
        assertThat(listRedemptions(cursorFile)).isEmpty();
        assertStatementReconciles();
    }

    /** Also checks that two adjoining periods leave no gap. The time zone is one in which the day does not end during the test. */
    private void assertStatementReconciles() throws Exception {
        ZoneOffset zone = ZoneOffset.ofHours(12 - LocalTime.now(ZoneOffset.UTC).getHour());
        for (String name : List.of("statement.csv", "statement.json")) {
            CLUSTER.runCommand("bank", "statement", "--time-zone=" + zone, "--write", directory.resolve(name))
                    .requireSuccess();
        }
        JsonNode statement = Json.read(directory.resolve("statement.json"), JsonNode.class);
        long outstanding = statement.get("closing_outstanding").asLong();
        assertThat(statement
                        .get("supply_changes")
                        .valueStream()
                        .mapToLong(change -> change.get("amount").asLong()
                                * (change.get("type").asText().equals("redemption") ? -1 : 1))
                        .sum())
                .isEqualTo(outstanding);
        List<String> rows = Files.readAllLines(directory.resolve("statement.csv"));
        assertThat(rows.getLast()).startsWith("\"provisional_outstanding\",\"\"," + outstanding + ",");
        assertThat(rows).noneMatch(row -> row.contains(",\"="));

        JsonNode lastChange = statement
                .get("supply_changes")
                .get(statement.get("supply_changes").size() - 1);
        Instant boundary = Instant.parse(lastChange.get("ledger_time").asText());
        try (Bank bank =
                Bank.connect(CLUSTER.getNetwork(), CLUSTER.getDeployment().readIssuerKey())) {
            SupplyStatement earlier =
                    bank.openStatement(Instant.EPOCH, boundary).readChanges(_ -> {});
            SupplyStatement later =
                    bank.openStatement(boundary, boundary.plusMillis(1)).readChanges(_ -> {});
            assertThat(List.of(earlier, later)).allMatch(period -> period.isFinal() && period.getDifference() == 0);
            assertThat(later.opening()).isEqualTo(earlier.closing());
            assertThat(later.closing().getTotal()).isEqualTo(outstanding);
        }
    }

    private void setCap(long cap) {
        CLUSTER.runCommand("minter", "set", mintingKey.getPublicKey().toChecksummedHex(), "--cap", cap)
                .requireSuccess();
    }

    private CommandResult runMint(Object... arguments) {
        return CLUSTER.runCommand(
                Stream.concat(Stream.of("bank", "mint", "--key-file", keyFile, "-o", "json"), Stream.of(arguments))
                        .toArray());
    }

    private List<JsonNode> listRedemptions(Path cursorFile) {
        return CLUSTER.runCommand(
                        "bank", "redemptions", "--key-file", keyFile, "--cursor-file", cursorFile, "-o", "json")
                .requireSuccess()
                .stdout()
                .lines()
                .map(line -> Json.parse("stdout", line, JsonNode.class))
                .toList();
    }

    private static void assertRefused(CommandResult result, String code) {
        assertThat(result.exitCode()).isEqualTo(ExitCode.REFUSED);
        assertThat(result.stderr()).contains("\"code\":\"" + code + "\"");
    }
}
