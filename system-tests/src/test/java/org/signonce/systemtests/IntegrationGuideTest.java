package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks of the integration guide and of the page on webhooks. */
class IntegrationGuideTest {
    @Test
    void receiverOfTheWebhookPageGetsAPayment(@TempDir Path directory) throws Exception {
        String page = Files.readString(Path.of("..", "docs", "webhooks.md"));

        assertThat(ShellBlocks.runBlocks(page, directory, directory.resolve(".signonce/webhooks/cluster")))
                .containsSubsequence("received 280", "orders");
    }

    @Test
    void commandsTakeAPaymentWithinTenMinutes(@TempDir Path directory) throws Exception {
        String guide = Files.readString(Path.of("..", "docs", "integration-guide.md"));

        String output = ShellBlocks.runBlocks(guide, directory, directory.resolve(".signonce/guide/cluster"));

        assertThat(output)
                .containsSubsequence(
                        "\"status\": \"accepted\"",
                        "\"refunded_amount\": 80",
                        "\"closing_balance\"",
                        ",-80,200",
                        ",280,280",
                        "\"balance\": 200");
    }
}
