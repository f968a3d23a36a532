package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.NodeProbe;
import org.signonce.cluster.NodeSpec;
import org.signonce.runtime.config.Json;

/** Evaluates the queries of {@code deploy/grafana-dashboard.json} with promtool, on the metrics of a running cluster. */
final class GrafanaDashboard {
    private static final Path ROOT = Path.of("..");
    private static final Pattern SAMPLE = Pattern.compile("(\\w+)(?:\\{(.*)})? (\\S+)");
    private static final Pattern LEGEND_LABEL = Pattern.compile("\\{\\{(\\w+)}}");

    private GrafanaDashboard() {}

    /** Fails if a query is invalid, returns no series, or returns none with the first label of its legend. */
    static void assertEveryQueryReturnsSeries(Deployment deployment, Path outputDirectory) throws Exception {
        List<Map<String, String>> inputSeries = new ArrayList<>();
        for (NodeSpec node : deployment.nodes()) {
            NodeProbe.fetchPage(node, "/metrics")
                    .lines()
                    .filter(line -> !line.startsWith("#"))
                    .forEach(line -> inputSeries.add(createInputSeries(node, line)));
        }
        List<Map<String, Object>> cases = new ArrayList<>();
        JsonNode dashboard = Json.read(ROOT.resolve("deploy/grafana-dashboard.json"), JsonNode.class);
        for (JsonNode target : dashboard.findParents("expr")) {
            String query = target.get("expr")
                    .asText()
                    .replace("$__rate_interval", "5m")
                    .replace("$organization", ".*");
            Matcher label = LEGEND_LABEL.matcher(target.get("legendFormat").asText());
            cases.add(createNonEmptyCase(label.find() ? selectSeriesWithLabel(query, label.group(1)) : query));
        }
        assertThat(cases).isNotEmpty();

        // promtool reads YAML, of which JSON is a subset.
        Path testFile = outputDirectory.resolve("dashboard-test.json");
        Json.write(
                testFile,
                Map.of(
                        "tests",
                        List.of(Map.of("interval", "1m", "input_series", inputSeries, "promql_expr_test", cases))));
        String promtool = Processes.runProcess(ROOT, "scripts/test-prerequisites", "prometheus")
                .strip();
        assertThat(Processes.runProcess(ROOT, promtool, "test", "rules", testFile))
                .contains("SUCCESS");
    }

    /** Adds the labels of a scrape to {@code line}, and repeats its value for 5 minutes, so that a range has samples. */
    private static Map<String, String> createInputSeries(NodeSpec node, String line) {
        Matcher sample = SAMPLE.matcher(line);
        assertThat(sample.matches()).as("'%s' is a sample", line).isTrue();
        String series = "%s{instance=\"%s\",organization=\"%s\",%s}"
                .formatted(
                        sample.group(1),
                        node.name(),
                        node.organization(),
                        sample.group(2) == null ? "" : sample.group(2));
        return Map.of(
                "series", series, "values", (sample.group(3) + " ").repeat(6).strip());
    }

    /** Returns an expression for the series of {@code query} whose {@code label} is not empty. */
    private static String selectSeriesWithLabel(String query, String label) {
        return "(%s) unless on (%s) vector(0)".formatted(query, label);
    }

    private static Map<String, Object> createNonEmptyCase(String query) {
        return Map.of(
                "expr",
                "count(%s) > bool 0".formatted(query),
                "eval_time",
                "5m",
                "exp_samples",
                List.of(Map.of("labels", "{}", "value", 1)));
    }
}
