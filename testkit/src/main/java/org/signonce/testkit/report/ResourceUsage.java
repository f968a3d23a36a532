package org.signonce.testkit.report;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * What the processes of each role used during the measured interval.
 *
 * @param cpuMicros process CPU time, user and system
 * @param diskWriteBytes bytes sent to the block layer
 * @param diskGrowthBytes the growth of the data directories
 * @param maxResidentBytes the largest resident set of one process
 */
public record ResourceUsage(
        Map<String, Long> cpuMicros,
        Map<String, Long> diskWriteBytes,
        Map<String, Long> diskGrowthBytes,
        Map<String, Long> maxResidentBytes) {

    public static ResourceUsage merge(List<ResourceUsage> parts) {
        return new ResourceUsage(
                mergeField(parts, ResourceUsage::cpuMicros, Long::sum),
                mergeField(parts, ResourceUsage::diskWriteBytes, Long::sum),
                mergeField(parts, ResourceUsage::diskGrowthBytes, Long::sum),
                mergeField(parts, ResourceUsage::maxResidentBytes, Math::max));
    }

    private static Map<String, Long> mergeField(
            List<ResourceUsage> parts, Function<ResourceUsage, Map<String, Long>> field, BinaryOperator<Long> merger) {
        Map<String, Long> merged = new TreeMap<>();
        parts.forEach(part -> field.apply(part).forEach((role, value) -> merged.merge(role, value, merger)));
        return merged;
    }
}
