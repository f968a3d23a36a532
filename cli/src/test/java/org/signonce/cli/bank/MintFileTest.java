package org.signonce.cli.bank;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class MintFileTest {
    private static final PublicKey ACCOUNT = SigningKey.fromHex("11".repeat(32)).getPublicKey();

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "reference,account,amount\n-007,KEY,1250\n",
                "\uFEFFReference;Account;Amount\r\n-007;KEY;1250\r\n;;\r\n",
                "Credits of 31 January\n\namount\tsender\taccount\treference\n 1250 \tMüller, A.\tKEY\t-007\u00A0",
                "\"reference\",\"account\",\"amount\"\n\"'-007\",\"KEY\",1250\n",
                "reference,account,amount\n-007,KEY,1250\n-007,KEY,1250\n"
            })
    void readsTheFormsThatSpreadsheetsSave(String text) throws IOException {
        assertThat(readMints(text))
                .extracting(MintFile.Entry::mint)
                .containsOnly(new Operation.Mint(new BankReference("-007"), ACCOUNT, 1250));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "b;KEY;12.50 | minor units",
                "b;KEY;-5 | positive",
                "a;KEY;6 | row 2 has the reference 'a' too",
                "1,23457E+15;KEY;5 | rounded",
                "1E+15;KEY;5 | rounded",
                "=\"007\";KEY;5 | formula",
                "Überweisung;KEY;5 | U+00DC",
                ";KEY;5 | length",
                "b;KEY | 2 cells"
            })
    void refusesAnAmbiguousRowByItsNumber(String row, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readMints("reference;account;amount\na;KEY;5\n" + row))
                .withMessageContainingAll("row 3", cause);
    }

    private List<MintFile.Entry> readMints(String text) throws IOException {
        Path file = Files.writeString(directory.resolve("mints.csv"), text.replace("KEY", ACCOUNT.toString()));
        return MintFile.readMints(file, PublicKey::fromHex);
    }
}
