package org.signonce.cli.merchant;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.client.api.AcquirerClient;
import org.signonce.client.api.ApiClient;
import org.signonce.client.api.MerchantClient;
import org.signonce.client.api.WebhookRegistry;
import org.signonce.runtime.config.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that manage webhooks, once with a merchant's key and once with the acquirer's. */
@SuppressWarnings("NullAway.Init") // picocli injects the required parameters.
public final class WebhookCommands {
    private static final String CREATE_HELP = "Post events to a URL, and print the secret that signs them.";
    private static final String LIST_HELP = "Print each webhook with its failures and its cursor.";
    private static final String DELETE_HELP = "Stop a webhook. Its ID cannot be used again.";

    private WebhookCommands() {}

    /** {@code signonce merchant webhook}. */
    @Command(
            name = "webhook",
            description = "Manage the webhooks that receive the merchant's events.",
            subcommands = {OfMerchant.Create.class, OfMerchant.ListAll.class, OfMerchant.Delete.class})
    static final class OfMerchant {
        @Command(name = "create", description = CREATE_HELP)
        static final class Create extends ApiCommand {
            @Mixin
            private final Creation options = new Creation();

            @Override
            void execute() throws IOException, InterruptedException {
                try (ApiClient client = openClient()) {
                    options.createWebhook(new MerchantClient(client).getWebhooks(), output);
                }
            }
        }

        @Command(name = "list", description = LIST_HELP)
        static final class ListAll extends ApiCommand {
            @Override
            void execute() throws IOException, InterruptedException {
                try (ApiClient client = openClient()) {
                    printWebhooks(new MerchantClient(client).getWebhooks(), output);
                }
            }
        }

        @Command(name = "delete", description = DELETE_HELP)
        static final class Delete extends ApiCommand {
            @Mixin
            private final Deletion options = new Deletion();

            @Override
            void execute() throws IOException, InterruptedException {
                try (ApiClient client = openClient()) {
                    options.deleteWebhook(new MerchantClient(client).getWebhooks(), output);
                }
            }
        }
    }

    /** {@code signonce acquirer webhook}. */
    @Command(
            name = "webhook",
            description = "Manage the webhooks that receive the events of all merchants.",
            subcommands = {OfAcquirer.Create.class, OfAcquirer.ListAll.class, OfAcquirer.Delete.class})
    public static final class OfAcquirer {
        @Command(name = "create", description = CREATE_HELP)
        static final class Create extends AcquirerApiCommand {
            @Mixin
            private final Creation options = new Creation();

            @Override
            void execute() throws IOException, InterruptedException {
                try (ApiClient client = openClient()) {
                    options.createWebhook(new AcquirerClient(client).getWebhooks(), output);
                }
            }
        }

        @Command(name = "list", description = LIST_HELP)
        static final class ListAll extends AcquirerApiCommand {
            @Override
            void execute() throws IOException, InterruptedException {
                try (ApiClient client = openClient()) {
                    printWebhooks(new AcquirerClient(client).getWebhooks(), output);
                }
            }
        }

        @Command(name = "delete", description = DELETE_HELP)
        static final class Delete extends AcquirerApiCommand {
            @Mixin
            private final Deletion options = new Deletion();

            @Override
            void execute() throws IOException, InterruptedException {
                try (ApiClient client = openClient()) {
                    options.deleteWebhook(new AcquirerClient(client).getWebhooks(), output);
                }
            }
        }
    }

    static final class Creation {
        @Parameters(index = "0", paramLabel = "ID", description = "Your name for the webhook.")
        private String webhookId;

        @Parameters(index = "1", paramLabel = "ENDPOINT", description = "The receiver's URL.")
        private URI endpoint;

        @Option(
                names = "--max-batch-size",
                paramLabel = "N",
                description = "The most events in one message. Default: 50.")
        private @Nullable Integer maxBatchSize;

        @Option(
                names = "--cursor",
                paramLabel = "CURSOR",
                description = "Where to start. Default: the ledger's current batch.")
        private @Nullable String cursor;

        void createWebhook(WebhookRegistry webhooks, Output output) throws InterruptedException {
            WebhookRegistry.WebhookStatus created = webhooks.createWebhook(webhookId, endpoint, maxBatchSize, cursor);
            String secret = created.secret();
            if (secret == null) {
                throw new CommandException(
                        ExitCode.REFUSED,
                        "secret_unavailable",
                        "webhook '%s' exists, and its secret is no longer shown; to get a new secret, create a webhook with another ID and --cursor %s, and delete this one"
                                .formatted(webhookId, created.cursor()));
            }
            output.printResult(created, secret);
        }
    }

    static final class Deletion {
        @Parameters(paramLabel = "ID", description = "The webhook's ID.")
        private String webhookId;

        void deleteWebhook(WebhookRegistry webhooks, Output output) throws InterruptedException {
            webhooks.deleteWebhook(webhookId);
            output.printResult(Map.of("webhook_id", webhookId), "Deleted.");
        }
    }

    private static void printWebhooks(WebhookRegistry webhooks, Output output) throws InterruptedException {
        JsonNode items = Json.getMapper().valueToTree(webhooks.listWebhooks());
        output.printResult(
                Map.of("webhooks", items),
                GatewayCommand.formatTable(items, "webhook_id", "url", "failure_count", "cursor", "last_error"));
    }
}
