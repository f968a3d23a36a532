package org.signonce.testkit.adversary;

import com.fasterxml.jackson.databind.JsonNode;
import org.signonce.runtime.config.Json;

/** The {@code cheating} section of a workload. */
public record CheatingSpec() {
    public static CheatingSpec parse(String sourceName, JsonNode section) {
        return Json.convert(sourceName, section, CheatingSpec.class);
    }
}
