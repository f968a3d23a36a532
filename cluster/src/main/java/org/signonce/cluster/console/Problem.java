package org.signonce.cluster.console;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One reason why the cluster is not healthy.
 *
 * @param kind stays the same while the problem lasts, unlike the figures in {@code message}
 * @param health {@code FAILED} if payments fail, and otherwise {@code DEGRADED}
 * @param percent the affected share of the taps, if {@code message} states one
 */
record Problem(
        String subject,
        String kind,
        Snapshot.Health health,
        String message,
        @Nullable Long percent) {
    Problem(String subject, String kind, Snapshot.Health health, String message) {
        this(subject, kind, health, message, null);
    }

    Problem selectWorse(Problem other) {
        return Objects.requireNonNullElse(other.percent, 0L) > Objects.requireNonNullElse(percent, 0L) ? other : this;
    }

    boolean isSameAs(Problem other) {
        return subject.equals(other.subject) && kind.equals(other.kind) && health == other.health;
    }
}
