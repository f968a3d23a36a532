package org.signonce.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.access.AccessRule;
import org.signonce.protocol.access.AccessTable;
import org.signonce.protocol.rpc.Access;

/** Every method on the class path has an access rule, which SECURITY.md states. */
class AccessTableTest {
    @Test
    void everyMethodHasOneDocumentedEntry() throws IOException {
        List<String> rows = Files.readAllLines(Path.of("../SECURITY.md")).stream()
                .filter(line -> line.startsWith("| "))
                .toList();

        assertThat(WireFormatTest.listProductionMethods())
                .containsAll(AccessTable.listMethods())
                .allSatisfy(method -> {
                    AccessRule<?, ?> rule = AccessTable.findRule(method);
                    assertThat(rule != null)
                            .as("%s has an entry in AccessTable", method.name())
                            .isEqualTo(method.access() == Access.PUBLIC);
                    assertThat(rows)
                            .as("the row of %s in SECURITY.md", method.name())
                            .filteredOn(row -> row.contains("`" + method.name() + "`"))
                            .singleElement()
                            .asString()
                            .startsWith("| " + (rule == null ? "own organization" : rule.describeAudiences()) + " |");
                });
    }
}
