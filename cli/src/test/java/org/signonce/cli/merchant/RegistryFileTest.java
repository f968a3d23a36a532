package org.signonce.cli.merchant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.client.api.RegistryEntry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class RegistryFileTest {
    private static final PublicKey KEY =
            SigningKey.generate(new SplittableRandom(1)).getPublicKey();
    private static final RegistryEntry EXISTING =
            new RegistryEntry(KEY, null, "-17", "=cmd()", 500L, "active", 0, null);

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "reference,name,max_amount,terminal_id\n007,\"Café, Ost\",1250,3\n",
                "\uFEFFMerchant reference;Merchant name;Max. amount;Terminal;Note\r\n007;Café, Ost;1250;3;x\r\n;;;;\r\n",
                "Our shops\n\nREFERENCE\tTerminal ID\tName\tmax-amount\n 007 \t3\tCafé, Ost\t1250"
            })
    void readsWhatSpreadsheetsSave(String text) throws IOException {
        assertThat(readFile(text).rows())
                .map(row -> List.of(row.reference(), row.name(), row.maxAmount(), row.terminalId()))
                .containsExactly(List.of("007", "Café, Ost", OptionalLong.of(1250), 3L));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "reference,max_amount/a,12.50|row 2: max_amount must be",
                "reference,max_amount/a,1,250|row 2: it has 3 cells",
                "reference,max_amount,/a,1,250|row 2: '250' is in a column without a name",
                "reference,terminal_id/1.23E+11,1|row 2: reference '1.23E+11' is a number that a spreadsheet has rounded",
                "reference,terminal_id/a,1E+15|row 2: terminal_id must be",
                "reference,max_amount/a,5/Total,5|row 3: it looks like a row of totals",
                "reference,name/a,x\u001by|row 2: name must have no control character",
                "reference,terminal_id/,1|row 2: it needs a reference or a merchant",
                "reference,terminal_id/a,1/a,1|row 3: an earlier row of this merchant has terminal_id 1",
                "reference,max_amount/a,1/a,2|row 3: an earlier row of this merchant has another max_amount",
                "reference,name/a,\"x/b,y\"|row 2: its name spans several lines",
                "reference,name/a,x/reference,name|row 3: it is a second header",
                "a,x/reference,name/b,y|row 1: it is above the header",
                "reference,name,Name/a,x,y|row 1: several columns are named 'name'",
                "Reference,Terminal No,Status/-17,2,revoked|row 2: it would change the status or key of the whole merchant",
                "reference,Till,replace_key/-17,2,yes|row 2: it would change the status or key of the whole merchant",
                "reference,name/\u201317,x|row 2: reference '<U+2013>17' looks like '-17'",
                "reference,name/caf\u00e9,x/cafe\u0301,x|row 3: reference 'cafe<U+0301>' looks like 'caf<U+00E9>'",
                "reference,name/shop 18,x/shop\u00a018,x|row 3: reference 'shop<U+00A0>18' looks like 'shop 18'",
                "reference,status/-71,revoked|row 2: no merchant has reference '-71', so there is nothing to revoke"
            })
    void refusesAnAmbiguousFileWithItsRow(String lines, String expectedMessage) {
        assertThatThrownBy(() -> ImportPlan.create(readFile(lines.replace('/', '\n')), List.of(EXISTING), true))
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "reference,note,status\n-17,x,active",
                "reference,note,status\n-17,,revoked",
                "reference,note,terminal_id,status\n-17,x,,revoked"
            })
    void ignoresAColumnThatCannotRedirectARevocation(String text) throws IOException {
        assertThat(ImportPlan.create(readFile(text), List.of(EXISTING), true).merchants())
                .map(rows -> rows.account)
                .containsExactly(KEY);
    }

    @Test
    void decomposedAccentNamesTheExistingMerchant() throws IOException {
        var existing = new RegistryEntry(KEY, null, "caf\u00e9", null, null, "active", 0, null);

        assertThat(ImportPlan.create(readFile("reference,max_amount\ncafe\u0301,5"), List.of(existing), true)
                        .merchants())
                .map(rows -> List.of(rows.account, rows.reference))
                .containsExactly(List.of(KEY, existing.reference()));
    }

    @Test
    void refusesToReactivateAMerchantBesideAnUnknownColumn() {
        var revoked = new RegistryEntry(KEY, null, "shop", null, null, "revoked", 1, null);

        assertThatThrownBy(() ->
                        ImportPlan.create(readFile("reference,Till,status\nshop,2,active"), List.of(revoked), true))
                .hasMessageContaining("the unknown column 'Till'");
    }

    @Test
    void exportHasNoFormulaAndReadsBackExactly() throws IOException {
        var terminal = new RegistryEntry(KEY, Long.MAX_VALUE, null, "'@till", null, "revoked", 1, null);
        String text = RegistryExport.formatList(List.of(EXISTING, terminal), List.of(EXISTING));

        assertThat(text).doesNotContainPattern("(?m)(^|,)\"?[-=+@]");
        RegistryFile file = readFile(text);
        assertThat(file.ignoredColumns()).isEmpty();
        assertThat(file.rows())
                .containsExactly(
                        new RegistryFile.Row(1, KEY, "-17", "=cmd()", OptionalLong.of(500), null, null, false, false),
                        new RegistryFile.Row(2, KEY, "-17", null, null, Long.MAX_VALUE, "'@till", true, false));
    }

    private RegistryFile readFile(String text) throws IOException {
        return RegistryFile.read(Files.writeString(directory.resolve("merchants.csv"), text));
    }
}
