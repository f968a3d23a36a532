import assert from "node:assert/strict";

/**
 * Marks the assertion that shows an open bug: it must throw an `AssertionError`. Pass one assertion over values that are
 * already computed, so that a failing set-up still fails the test. The README's known issues describe each such bug.
 */
export function expectFailure(knownIssue: string, assertion: () => void): void {
  assert.throws(
    assertion,
    assert.AssertionError,
    `the assertion for knownIssue="${knownIssue}" must fail; if the bug is fixed, remove expectFailure and the README's entry`,
  );
}
