package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.IdConverter;
import org.signonce.cli.common.Output;
import org.signonce.cli.common.OutputFile;
import org.signonce.client.api.AcquirerClient;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.RegistryChange;
import org.signonce.client.api.RegistryEntry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The acquirer's commands that list merchants and terminals, or change one of them. */
@SuppressWarnings("NullAway.Init") // picocli injects the required option.
public final class RegistryCommands {
    private static final String WRITE_HELP =
            "Write a CSV file that 'acquirer import' can read, instead of printing the list.";

    private RegistryCommands() {}

    /** {@code signonce acquirer merchants}. */
    @Command(
            name = "merchants",
            description = "List the merchants that were created or changed through the acquirer's API.")
    public static final class ListMerchants extends AcquirerApiCommand {
        @Option(names = "--write", paramLabel = "FILE", description = WRITE_HELP)
        private @Nullable Path file;

        @Override
        void execute() throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                List<RegistryEntry> merchants = new AcquirerClient(client).listMerchants();
                if (file == null) {
                    printList(
                            output,
                            "merchants",
                            merchants,
                            "merchant",
                            "status",
                            "max_amount",
                            "key_version",
                            "reference",
                            "name");
                } else {
                    writeList(output, file, merchants, merchants);
                }
            }
        }
    }

    /** {@code signonce acquirer terminals}. */
    @Command(
            name = "terminals",
            description = "List the terminals that were created or changed through the acquirer's API.")
    public static final class ListTerminals extends AcquirerApiCommand {
        @Option(names = "--merchant", paramLabel = "KEY", description = "Only those of this merchant.")
        private @Nullable String merchantHex;

        @Option(names = "--write", paramLabel = "FILE", description = WRITE_HELP)
        private @Nullable Path file;

        @Override
        void execute() throws IOException, InterruptedException {
            try (ApiClient client = openClient()) {
                var acquirer = new AcquirerClient(client);
                List<RegistryEntry> terminals =
                        acquirer.listTerminals(merchantHex == null ? null : PublicKey.fromHex(merchantHex));
                if (file == null) {
                    printList(
                            output, "terminals", terminals, "merchant", "terminal_id", "status", "key_version", "name");
                } else {
                    writeList(output, file, terminals, acquirer.listMerchants());
                }
            }
        }
    }

    /** {@code signonce acquirer update}. */
    @Command(name = "update", description = "Add, change or revoke one merchant or terminal, and print its API key.")
    public static final class Update extends AcquirerApiCommand {
        @Option(names = "--merchant", required = true, paramLabel = "KEY", description = "A merchant's public key.")
        private String merchantHex;

        @Option(names = "--terminal", paramLabel = "ID", description = "Change this terminal instead of the merchant.")
        private @Nullable Long terminalId;

        @Option(
                names = "--reference",
                paramLabel = "TEXT",
                converter = IdConverter.class,
                description = "Your own ID of the merchant.")
        private @Nullable String reference;

        @Option(
                names = "--name",
                paramLabel = "TEXT",
                converter = IdConverter.class,
                description = "A name for people.")
        private @Nullable String name;

        @Option(names = "--max-amount", paramLabel = "N", description = "The merchant's largest payment, or 'none'.")
        private @Nullable String maxAmount;

        @Option(names = "--status", paramLabel = "STATUS", description = "active or revoked.")
        private @Nullable String status;

        @Option(names = "--replace-key", description = "Revoke the current API key, and issue another.")
        private boolean replacesKey;

        @Option(
                names = "--request-id",
                paramLabel = "ID",
                converter = IdConverter.class,
                description = ImportCommand.REQUEST_ID_HELP)
        private String requestId = UUID.randomUUID().toString();

        @Override
        void execute() throws IOException, InterruptedException {
            if (terminalId != null && (reference != null || maxAmount != null)) {
                throw new IllegalArgumentException(
                        "--reference and --max-amount belong to a merchant; omit --terminal");
            }
            PublicKey merchant = PublicKey.fromHex(merchantHex);
            RegistryChange change = ImportPlan.setFields(
                    terminalId == null
                            ? RegistryChange.ofMerchant(merchant)
                            : RegistryChange.ofTerminal(merchant, terminalId),
                    name,
                    maxAmount == null ? null : RegistryFile.parseMaxAmount(maxAmount),
                    status == null ? null : RegistryFile.isRevokedStatus(status),
                    replacesKey);
            List<RegistryChange> changes = List.of(reference == null ? change : change.setReference(reference));
            try (ApiClient client = openClient()) {
                var acquirer = new AcquirerClient(client);
                RegistryEntry entry = (terminalId == null
                                ? acquirer.changeMerchants(requestId, changes)
                                : acquirer.changeTerminals(requestId, changes))
                        .getFirst();
                output.printResult(
                        entry, Objects.requireNonNullElse(entry.apiKey(), "Revoked: it has no valid API key."));
            }
        }
    }

    private static void printList(Output output, String listName, List<RegistryEntry> entries, String... columns) {
        JsonNode items = Json.getMapper().valueToTree(entries);
        output.printResult(Map.of(listName, items), GatewayCommand.formatTable(items, columns));
    }

    private static void writeList(Output output, Path file, List<RegistryEntry> entries, List<RegistryEntry> merchants)
            throws IOException {
        OutputFile.REGISTRY_LIST.requireReplaceable(file);
        AtomicFiles.writePublic(file, RegistryExport.formatList(entries, merchants));
        output.printResult(Map.of("file", file.toString(), "row_count", entries.size()), "Wrote " + file);
    }
}
