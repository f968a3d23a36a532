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
import java.util.stream.IntStream;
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
            List<RegistryEntry> merchants = acquirer.changeMerchants(
                    requestId + "/merchants",
                    plan.parallelStream()
                            .map(rows -> rows.completeChange(keyReader.callAsCurrent(() -> startChange(info, rows))))
                            .toList());
            List<RegistryEntry> terminals = acquirer.changeTerminals(
                    requestId + "/terminals",
                    IntStream.range(0, plan.size())
                            .mapToObj(index -> plan.get(index)
                                    .listTerminalChanges(merchants.get(index).merchant()))
                            .flatMap(List::stream)
                            .toList());
            if (keysFile != null) {
                writeKeys(keysFile, merchants, terminals);
            }
            Set<PublicKey> known =
                    existing.stream().map(RegistryEntry::merchant).collect(Collectors.toSet());
            int newCount = (int) merchants.stream()
                    .filter(entry -> !known.contains(entry.merchant()))
                    .count();
            output.printResult(
                    new Result(merchants.size(), newCount, terminals.size()),
                    "Imported %d merchants, of which %d are new, and %d terminals.%s"
                            .formatted(
                                    merchants.size(),
                                    newCount,
                                    terminals.size(),
                                    keysFile == null ? "" : " Their API keys are in " + keysFile));
        }
    }

    /** A generated key is durable before its account is bound, and a repeated run finds it by the reference. */
    private RegistryChange startChange(AcquirerInfo info, ImportPlan.MerchantRows rows) {
        return rows.account != null
                ? RegistryChange.ofMerchant(rows.account)
                : RegistryChange.ofNewMerchant(
                        info, KeyFiles.readOrGenerateSigningKey(getKeyFile(Objects.requireNonNull(rows.reference))));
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

    private void writeKeys(Path target, List<RegistryEntry> merchants, List<RegistryEntry> terminals) {
        Map<PublicKey, Path> keyFiles = new HashMap<>();
        for (RegistryEntry merchant : merchants) {
            if (keyDirectory != null
                    && merchant.reference() != null
                    && Files.exists(getKeyFile(merchant.reference()))) {
                keyFiles.put(merchant.merchant(), getKeyFile(merchant.reference()));
            }
        }
        AtomicFiles.writePrivate(
                target,
                RegistryExport.formatKeys(
                        Stream.concat(merchants.stream(), terminals.stream()).toList(), merchants, keyFiles));
    }
}
