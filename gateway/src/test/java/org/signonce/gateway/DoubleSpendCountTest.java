package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.gateway.ScriptedGuarantor.Behavior;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Statement;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.gateway.PaymentOutcome;

/** The conflicts that a gateway lists for the console's count of double spends. */
class DoubleSpendCountTest {
    /** What the operators' records of the coins name. They coalesce the record of a release too. */
    enum NamedCause {
        OTHER_SPEND,
        RELEASE,
        NONE
    }

    @ParameterizedTest
    @CsvSource({"OTHER_SPEND, 1", "RELEASE, 0", "NONE, 0"})
    void listsOnlyAConflictWithAnotherSpend(NamedCause cause, int expectedCount) {
        var fixture = new GatewayFixture(1, Map.of(), 1, new TestNetwork(1, 5, 7));
        GatewayFixture.Payer payer = fixture.createPayer();
        Payment payment = payer.signPayment();
        for (ScriptedGuarantor guarantor : fixture.guarantors) {
            guarantor.behavior = Behavior.FALSE_REFUSALS;
            guarantor.inventedSpendId = switch (cause) {
                case OTHER_SPEND -> payer.signConflict(payment).spend().id();
                case RELEASE -> Statement.RELEASED;
                case NONE -> null;
            };
        }

        PaymentOutcome outcome = fixture.submitPayment(0, fixture.createRequest(payment));

        assertThat(outcome.code()).isEqualTo(RefusalCode.CONFLICT);
        assertThat((List<?>) fixture.gateways[0].getStatus().get("recent_conflicts"))
                .hasSize(expectedCount);
    }
}
