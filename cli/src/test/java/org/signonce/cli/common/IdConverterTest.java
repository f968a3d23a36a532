package org.signonce.cli.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.cli.CommandOutcome;

class IdConverterTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "merchant payout --key-file key --payout-id",
                "merchant refund payment --amount 1 --refund-id",
                "wallet send --to key --amount 1 --request-id"
            })
    void commandRefusesAnIdWithUndecodedBytes(String command) {
        CommandOutcome outcome = CommandOutcome.runCommand((Object[]) (command + " lot-\uFFFD").split(" ", -1));

        assertThat(outcome.exitCode()).isEqualTo(ExitCode.USAGE);
        assertThat(outcome.stderr()).contains("is not valid UTF-8");
    }

    @Test
    void textOutsideAsciiNeedsAUtf8Locale() {
        assertThat(IdConverter.requireExactText("lot-Ä", "UTF-8")).isEqualTo("lot-Ä");
        assertThat(IdConverter.requireExactText("lot-A", "ISO-8859-1")).isEqualTo("lot-A");
        assertThatThrownBy(() -> IdConverter.requireExactText("lot-Ä", "ISO-8859-1"))
                .hasMessageContaining("needs a UTF-8 locale");
    }
}
