package org.signonce.testkit.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.Topology;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.signonce.testkit.workload.TrafficSpec.Phase;

/** Parses workload files. A {@link ConfigException} names the file and the offending key. */
public final class WorkloadFile {
    private static final long DEFAULT_SEED = 1;

    /** Command line values. The rate replaces the first phase's and scales the others; the duration scales them all. */
    public record Overrides(
            @Nullable Double ratePerSecond,
            @Nullable Integer durationSeconds,
            @Nullable Long seed) {
        public static final Overrides NONE = new Overrides(null, null, null);
    }

    private record Sections(
            @Nullable String description,
            @Nullable Long seed,
            @Nullable Topology topology,
            @Nullable SiteSpec sites,
            @Nullable JsonNode traffic,
            @Nullable JsonNode cheating,
            @Nullable List<OperatorSpec> operators,
            @Nullable FaultSpec faults,
            @Nullable Boolean measureLiveHeap) {}

    private WorkloadFile() {}

    public static Workload read(Path path, Overrides overrides) {
        return parse(path.toString(), AtomicFiles.readPublic(path), overrides);
    }

    public static Workload parse(String sourceName, String text, Overrides overrides) {
        Sections sections = Json.parse(sourceName, text, Sections.class);
        TrafficSpec traffic = Json.applyOverrides(
                sourceName + ": traffic", TrafficSpec.DEFAULT, toSection(sections.traffic()), TrafficSpec.class);
        try {
            return new Workload(
                    Objects.requireNonNullElse(
                            overrides.seed(), Objects.requireNonNullElse(sections.seed(), DEFAULT_SEED)),
                    Objects.requireNonNullElseGet(
                            sections.topology(), () -> Topology.builder().build()),
                    Objects.requireNonNullElse(sections.sites(), SiteSpec.SINGLE),
                    replacePhases(traffic, scalePhases(traffic, overrides)),
                    CheatingSpec.parse(sourceName + ": cheating", toSection(sections.cheating())),
                    Objects.requireNonNullElse(sections.operators(), List.of()),
                    Objects.requireNonNullElse(sections.faults(), new FaultSpec(List.of(), List.of(), null)),
                    Boolean.TRUE.equals(sections.measureLiveHeap()));
        } catch (IllegalArgumentException e) {
            throw new ConfigException(sourceName + ": " + e.getMessage(), e);
        }
    }

    private static JsonNode toSection(@Nullable JsonNode section) {
        return section == null || section.isNull() ? Json.getMapper().createObjectNode() : section;
    }

    private static List<Phase> scalePhases(TrafficSpec traffic, Overrides overrides) {
        double firstRate = traffic.phases().getFirst().ratePerSecond();
        double newFirstRate = Objects.requireNonNullElse(overrides.ratePerSecond(), firstRate);
        long totalSeconds = traffic.sumDurationSeconds();
        long newTotalSeconds = Objects.requireNonNullElse(overrides.durationSeconds(), traffic.sumDurationSeconds());
        List<Phase> phases = new ArrayList<>();
        long startSeconds = 0;
        for (Phase phase : traffic.phases()) {
            long endSeconds = startSeconds + phase.durationSeconds();
            long newSeconds =
                    endSeconds * newTotalSeconds / totalSeconds - startSeconds * newTotalSeconds / totalSeconds;
            phases.add(new Phase(phase.ratePerSecond() / firstRate * newFirstRate, Math.toIntExact(newSeconds)));
            startSeconds = endSeconds;
        }
        return phases;
    }

    private static TrafficSpec replacePhases(TrafficSpec traffic, List<Phase> phases) {
        ObjectNode replacement = Json.getMapper().createObjectNode();
        replacement.set("phases", Json.getMapper().valueToTree(phases));
        return Json.applyOverrides("traffic", traffic, replacement, TrafficSpec.class);
    }
}
