package org.signonce.checker;

/**
 * One finding of the checker.
 *
 * @param promise P1 to P5, or the name of another property in docs/guarantees.md
 * @param code a stable identifier of the failed check
 */
public record Violation(String promise, String code, String message) {}
