package org.signonce.protocol;

/** Marks the assertion that shows an open bug. The README's known issues describe each such bug. */
public final class ExpectedFailure {
    private ExpectedFailure() {}

    /**
     * Requires {@code assertion} to throw an {@link AssertionError}. Any other exception propagates. Pass one assertion
     * over values that are already computed, so that a failing set-up still fails the test.
     */
    public static void expectFailure(String knownIssue, Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError expected) {
            return;
        }
        throw new AssertionError(
                "the assertion for knownIssue=\"%s\" passes; remove expectFailure and the README's entry"
                        .formatted(knownIssue));
    }
}
