package org.signonce.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class PayoutFileTest {
    private static final PublicKey FIRST =
            SigningKey.generate(new SplittableRandom(1)).getPublicKey();
    private static final PublicKey SECOND =
            SigningKey.generate(new SplittableRandom(2)).getPublicKey();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "recipient,amount\n$1,1250\n$2,200\n",
                "\uFEFFsep=;\r\nName;Amount;Recipient\r\n\"A; B\";1250;$1\r\n;;\r\nC; 200 ;$2",
                "Payouts of week 1,\n,\nrecipient,amount\n$1,1250\n$2,200\n",
                "recipient\tamount\r$1\t1250\r$2\t200\r",
                "recipient\u00A0,\u200Bamount\n$1\u00A0,1250\u202F\n\u00A0,\n$2,200\n",
                "recipient,amount,address\n$1,1250,\"1 Main Street\nParis\"\n$2,200,\n",
                ",recipient,amount,\n0,$1,1250,\n1,$2,200,\n"
            })
    void readsTheRowsOfTheCleanFile(String text) throws IOException {
        assertThat(readAmounts(text)).containsExactly(Map.entry(FIRST, 1250L), Map.entry(SECOND, 200L));
    }

    @Test
    void refusesTooManyRowsBeforeItChecksAKey() throws IOException {
        Path file = Files.writeString(
                directory.resolve("large.csv"), "recipient,amount\n" + (FIRST + ",1\n,\n").repeat(1001));

        assertThatThrownBy(() -> PayoutFile.readAmounts(file, _ -> {
                    throw new AssertionError("a key was checked");
                }))
                .hasMessageContaining("at most 1000 recipients, got 1001");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "alice,$1,1250/name,recipient,amount/olga,$2,200 | row 1: it is above the header in row 2",
                "alice,,1250/name,recipient,amount/olga,$2,200 | row 1: it is above the header",
                "recipient;amount/$1;1250/recipient,amount/$2,200 | row 2: it is above the header",
                "recipient\u00A0,amount/$1,1250/recipient,amount/$2,200 | row 3: it is a second header",
                "recipient,amount\u00A0,amount/$1,1250,7 | row 1: several columns are named",
                "recipient,amo\u00ADunt,amount/$1,1250,7 | row 1: several columns are named",
                "name,recipient,amount/\"A,$1,1250/B\",$2,200 | row 2: a quoted cell spans several lines",
                "name,recipient,amount/A,$1,1250/\"B,$2,200 | row 3: a quotation mark is misplaced",
                "recipient,amount,recipient 2,amount 2/$1,1250,$2,200 | row 1: several columns are named",
                "recipient,amount,/$1,1,250 | row 2: the amount is followed by",
                "recipient,amount/$1,1,250 | row 2: it has 3 cells",
                "recipient,amount/$1,1\u00A0250 | row 2: amount must be",
                "recipient,amount/$1,1250//$1,200 | row 4: an earlier row has the same recipient"
            })
    void refusesWithTheRowAndTheCause(String rows, String expectedMessage) {
        assertThatThrownBy(() -> readAmounts(rows.replace('/', '\n')))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining(expectedMessage);
    }

    private Map<PublicKey, Long> readAmounts(String text) throws IOException {
        Path file = Files.writeString(
                directory.resolve("payout.csv"),
                text.replace("$1", FIRST.toChecksummedHex()).replace("$2", SECOND.toChecksummedHex()));
        return PayoutFile.readAmounts(file, PublicKey::fromHex);
    }
}
