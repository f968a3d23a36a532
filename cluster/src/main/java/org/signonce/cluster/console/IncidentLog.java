package org.signonce.cluster.console;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** When each problem began and ended. A file keeps the newest across restarts of the console. Not thread-safe. */
final class IncidentLog {
    static final int MAX_INCIDENTS = 1000;

    private static final Logger LOG = LoggerFactory.getLogger(IncidentLog.class);
    /** Version 1 lacks the percent of a problem. */
    private static final int VERSION = 2;

    /** Without a change the file is written this often, so that the start of a gap is known. */
    private static final long SAVE_INTERVAL_MILLIS = 20_000;

    private static final long MAX_GAP_MILLIS = 30_000;
    private static final Problem GAP = new Problem(
            "Console", "gap", Snapshot.Health.UNKNOWN, "not running, so incidents of this time are missing");

    /** @param endMillis null while the problem lasts */
    record Incident(
            Problem problem, long startMillis, @Nullable Long endMillis) {}

    private record Content(int version, long observedMillis, List<Incident> incidents) {}

    private final Path file;

    /** Newest first. */
    private final List<Incident> incidents = new ArrayList<>();

    private long observedMillis;
    private long savedMillis;
    private boolean isSaveFailing;

    IncidentLog(Path file) {
        this.file = file;
        try {
            Content content = Files.exists(file) ? Json.read(file, Content.class) : null;
            if (content != null && content.version() <= VERSION) {
                incidents.addAll(content.incidents());
                observedMillis = content.observedMillis();
            }
        } catch (ConfigException exception) {
            LOG.warn("starting with an empty timeline: {}", exception.getMessage());
        }
    }

    List<Incident> listIncidents() {
        return List.copyOf(incidents);
    }

    void recordProblems(List<Problem> problems, long nowMillis) {
        List<Incident> previous = listIncidents();
        boolean hasGap = observedMillis > 0 && nowMillis - observedMillis > MAX_GAP_MILLIS;
        if (hasGap) {
            incidents.addFirst(new Incident(GAP, observedMillis, nowMillis));
        }
        // Time in which no console ran does not count as part of an incident that has ended meanwhile.
        long endMillis = hasGap || savedMillis == 0 ? observedMillis : nowMillis;
        observedMillis = nowMillis;
        List<Problem> newProblems = new ArrayList<>(problems);
        incidents.replaceAll(
                incident -> incident.endMillis() != null ? incident : updateIncident(incident, newProblems, endMillis));
        newProblems.reversed().forEach(problem -> incidents.addFirst(new Incident(problem, nowMillis, null)));
        for (int index = incidents.size() - 1; index >= 0 && incidents.size() > MAX_INCIDENTS; index--) {
            if (incidents.get(index).endMillis() != null) {
                incidents.remove(index);
            }
        }
        boolean isFailing = problems.stream().anyMatch(problem -> problem.health() == Snapshot.Health.FAILED);
        if (isFailing || !incidents.equals(previous) || Math.abs(nowMillis - savedMillis) >= SAVE_INTERVAL_MILLIS) {
            saveFile();
        }
    }

    /** Takes the incident's problem out of {@code newProblems}, or ends the incident if it is not among them. */
    private static Incident updateIncident(Incident incident, List<Problem> newProblems, long endMillis) {
        Problem worst = newProblems.stream()
                .filter(incident.problem()::isSameAs)
                .reduce(incident.problem(), Problem::selectWorse);
        return new Incident(worst, incident.startMillis(), newProblems.removeIf(worst::isSameAs) ? null : endMillis);
    }

    /** A console on a full or read-only disk continues with the timeline in memory. */
    private void saveFile() {
        savedMillis = observedMillis;
        try {
            Files.createDirectories(Objects.requireNonNull(file.getParent()));
            Json.write(file, new Content(VERSION, observedMillis, incidents));
            isSaveFailing = false;
        } catch (IOException | RuntimeException exception) {
            if (!isSaveFailing) {
                LOG.warn("cannot save the timeline in {}: {}", file, exception.toString());
            }
            isSaveFailing = true;
        }
    }
}
