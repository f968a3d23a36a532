package org.signonce.protocol.api.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class TotalsTest {
    /** A partition builds its totals when it closes a batch, so this exception halts it before the seal. */
    @Test
    void refusesValueThatWasNotIssued() {
        assertThat(new Totals(10, 5, 4, 3, -2).issued()).isEqualTo(10);
        assertThatIllegalArgumentException().isThrownBy(() -> new Totals(10, 6, 4, 3, -2));
    }
}
