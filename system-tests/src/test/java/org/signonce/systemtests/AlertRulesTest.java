package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The rules in {@code deploy/alerts.yml}. */
class AlertRulesTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void rulesPassTheirCases() throws Exception {
        String promtool = Processes.runProcess(ROOT, "scripts/test-prerequisites", "prometheus")
                .strip();

        assertThat(Processes.runProcess(ROOT, promtool, "test", "rules", "deploy/alerts-test.yml"))
                .contains("SUCCESS");
    }

    @Test
    void everyRuleNamesASectionOfTheRunbook() throws IOException {
        List<String> headings = Pattern.compile("runbook: \"(.*?)\"")
                .matcher(Files.readString(ROOT.resolve("deploy/alerts.yml")))
                .results()
                .map(match -> "## " + match.group(1))
                .toList();

        assertThat(headings).isNotEmpty().isSubsetOf(Files.readAllLines(ROOT.resolve("docs/runbook.md")));
    }
}
