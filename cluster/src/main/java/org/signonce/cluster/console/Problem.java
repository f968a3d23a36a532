package org.signonce.cluster.console;

/**
 * One reason why the cluster is not healthy.
 *
 * @param kind stays the same while the problem lasts, unlike the figures in {@code message}
 * @param health {@code FAILED} if payments fail, and otherwise {@code DEGRADED}
 */
record Problem(String subject, String kind, Snapshot.Health health, String message) {
    boolean isSameAs(Problem other) {
        return subject.equals(other.subject) && kind.equals(other.kind) && health == other.health;
    }
}
