package org.signonce.client.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class RequestTableTest {
    @Test
    void idWithAnUnpairedSurrogateFindsTheKeyThatAnEarlierVersionStored() {
        String storedKey = "requestId=gift ?";

        assertThat(RequestTable.createKey("gift \uD83C", storedKey::equals)).isEqualTo(storedKey);
        assertThat(RequestTable.createKey("gift ?", storedKey::equals)).isEqualTo(storedKey);
    }

    @Test
    void idWithAnUnpairedSurrogateDoesNotFindANewIdWithAQuestionMark() {
        String storedKey = RequestTable.createKey("gift ?", _ -> false);

        assertThatThrownBy(() -> RequestTable.createKey("gift \uD83C", storedKey::equals))
                .hasMessageContaining("unpaired surrogate");
    }
}
