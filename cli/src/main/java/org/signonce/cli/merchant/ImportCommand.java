package org.signonce.cli.merchant;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.IdConverter;
import org.signonce.cli.common.OutputFile;
import org.signonce.client.api.AcquirerClient;
import org.signonce.client.api.AcquirerInfo;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.RegistryChange;
import org.signonce.client.api.RegistryEntry;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.KeyReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce acquirer import}. */
@Command(
        name = "import",
        description = "Create, change and revoke the merchants and terminals of a CSV file. Safe to repeat.")
@SuppressWarnings("NullAway.Init") // picocli injects the required parameter.
public final class ImportCommand extends AcquirerApiCommand {
    static final String REQUEST_ID_HELP =
            "All runs with this ID have one effect. Without it, a repeated run replaces keys again.";

    private static final int MAX_FILE_STEM_LENGTH = 40;

    private record Result(int merchantCount, int newMerchantCount, int terminalCount) {}

    /** @param keyFile null unless {@code --key-directory} has the key of {@code account} */
    private record Merchant(PublicKey account, @Nullable Path keyFile, List<ImportRequests.Item> items) {}

    @Parameters(
            paramLabel = "FILE",
            description =
                    "Columns: reference, merchant, name, max_amount, terminal_id, terminal_name, status, replace_key.")
    private Path file;

    @Option(
            names = "--key-directory",
            paramLabel = "DIRECTORY",
            description = "Generate the account key of each new reference here. Hand each file to its merchant.")
    private @Nullable Path keyDirectory;

    @Option(names = "--write", paramLabel = "FILE", description = "Write the API keys to this private CSV file.")
    private @Nullable Path keysFile;

    @Option(names = "--request-id", paramLabel = "ID", converter = IdConverter.class, description = REQUEST_ID_HELP)
    private String requestId = UUID.randomUUID().toString();

    @Override
    void execute() throws IOException, InterruptedException {
        RegistryFile content = RegistryFile.read(file);
        if (!content.ignoredColumns().isEmpty()) {
            output.printProgress("Ignoring the columns " + content.ignoredColumns());
        }
        if (keysFile != null) {
            OutputFile.REGISTRY_KEYS.requireReplaceable(keysFile);
        }
        try (ApiClient client = openClient()) {
            var acquirer = new AcquirerClient(client);
            List<RegistryEntry> existing = acquirer.listMerchants();
            List<ImportPlan.MerchantRows> plan =
                    ImportPlan.create(content, existing, keyDirectory != null).merchants();
            KeyReader keyReader = KeyReader.getCurrent();
            AcquirerInfo info = acquirer.getInfo();
            Set<PublicKey> known =
                    existing.stream().map(RegistryEntry::merchant).collect(Collectors.toSet());
            List<Merchant> prepared = plan.parallelStream()
                    .map(rows -> keyReader.callAsCurrent(() -> prepareMerchant(info, rows)))
                    .toList();
            for (int index = 0; index < plan.size(); index++) {
                Merchant merchant = prepared.get(index);
                if (plan.get(index).account == null && known.contains(merchant.account())) {
                    throw content.table()
                            .createRowError(
                                    plan.get(index).firstRowIndex,
                                    "no merchant has its reference, but %s is the account key of merchant %s; move that file away to create a new merchant"
                                            .formatted(merchant.keyFile(), merchant.account()));
                }
            }
            List<ImportRequests.Item> items = prepared.stream()
                    .flatMap(merchant -> merchant.items().stream())
                    .toList();
            List<RegistryEntry> entries = new ImportRequests(requestId, items).sendAll(client);
            if (keysFile != null) {
                writeKeys(keysFile, prepared, entries);
            }
            int newCount = (int) prepared.stream()
                    .filter(merchant -> !known.contains(merchant.account()))
                    .count();
            var result = new Result(prepared.size(), newCount, items.size() - prepared.size());
            output.printResult(
                    result,
                    "Imported %d merchants, of which %d are new, and %d terminals.%s%s"
                            .formatted(
                                    result.merchantCount(),
                                    newCount,
                                    result.terminalCount(),
                                    describeRevocations(items),
                                    keysFile == null ? "" : " Their API keys are in " + keysFile));
        }
    }

    private static String describeRevocations(List<ImportRequests.Item> items) {
        List<ImportRequests.Item> revocations =
                items.stream().filter(ImportRequests.Item::isRevocation).toList();
        long terminalCount =
                revocations.stream().filter(ImportRequests.Item::isTerminal).count();
        return revocations.isEmpty()
                ? ""
                : " Revoked or replaced the keys of %d merchants and %d terminals."
                        .formatted(revocations.size() - terminalCount, terminalCount);
    }

    /** A generated key is durable before its account is bound, and a repeated run finds it by the reference. */
    private Merchant prepareMerchant(AcquirerInfo info, ImportPlan.MerchantRows rows) {
        PublicKey account = rows.account;
        if (account == null) {
            Path keyFile = getKeyFile(Objects.requireNonNull(rows.reference));
            SigningKey key = KeyFiles.readOrGenerateSigningKey(keyFile);
            return new Merchant(
                    key.getPublicKey(),
                    keyFile,
                    rows.listItems(key.getPublicKey(), RegistryChange.ofNewMerchant(info, key)));
        }
        Path keyFile =
                keyDirectory == null || keysFile == null || rows.reference == null ? null : getKeyFile(rows.reference);
        // The file may be that of an earlier merchant with this reference.
        boolean isOwnFile = keyFile != null
                && Files.exists(keyFile)
                && KeyFiles.readSigningKey(keyFile).getPublicKey().equals(account);
        return new Merchant(
                account, isOwnFile ? keyFile : null, rows.listItems(account, RegistryChange.ofMerchant(account)));
    }

    /** The hash separates references that differ only in case or in characters that no file name has. */
    private Path getKeyFile(String reference) {
        String stem = reference.replaceAll("[^A-Za-z0-9]", "_");
        String hash = UUID.nameUUIDFromBytes(reference.getBytes(StandardCharsets.UTF_8))
                .toString()
                .replace("-", "");
        return Objects.requireNonNull(keyDirectory)
                .resolve(stem.substring(0, Math.min(stem.length(), MAX_FILE_STEM_LENGTH)) + "-" + hash.substring(16)
                        + ".key");
    }

    private static void writeKeys(Path target, List<Merchant> prepared, List<RegistryEntry> entries) {
        Map<PublicKey, Path> keyFiles = new HashMap<>();
        for (Merchant merchant : prepared) {
            if (merchant.keyFile() != null) {
                keyFiles.put(merchant.account(), merchant.keyFile());
            }
        }
        List<RegistryEntry> merchants =
                entries.stream().filter(entry -> entry.terminalId() == null).toList();
        Stream<RegistryEntry> terminals = entries.stream().filter(entry -> entry.terminalId() != null);
        AtomicFiles.writePrivate(
                target,
                RegistryExport.formatKeys(
                        Stream.concat(merchants.stream(), terminals).toList(), merchants, keyFiles));
    }
}
