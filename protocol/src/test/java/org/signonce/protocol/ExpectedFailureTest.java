package org.signonce.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.signonce.protocol.ExpectedFailure.expectFailure;

import org.junit.jupiter.api.Test;

class ExpectedFailureTest {
    @Test
    void acceptsFailingAssertion() {
        assertThatCode(() -> expectFailure("sum", () -> assertThat(1 + 1).isEqualTo(3)))
                .doesNotThrowAnyException();
    }

    @Test
    void failsWhenAssertionPasses() {
        assertThatThrownBy(() -> expectFailure("sum", () -> assertThat(1 + 1).isEqualTo(2)))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("knownIssue=\"sum\" passes");
    }

    @Test
    void propagatesOtherExceptions() {
        assertThatThrownBy(() -> expectFailure("sum", () -> {
                    throw new IllegalStateException("set-up failed");
                }))
                .isInstanceOf(IllegalStateException.class);
    }
}
