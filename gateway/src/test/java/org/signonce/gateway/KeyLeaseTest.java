package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Payment;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.ReversalRequest;
import org.signonce.protocol.api.gateway.SettlementOutcome;
import org.signonce.protocol.api.gateway.TokenAuthority;

class KeyLeaseTest {
    private final GatewayFixture fixture = new GatewayFixture(1);

    @Test
    void gatewayWithoutALeaseRefusesPaymentsRetryablyAndTakesReversals() {
        Payment payment = fixture.createPayer().signPayment();
        TokenAuthority tokens = fixture.gateways[0].getTokenAuthority();
        tokens.setLease(() -> false);
        var reversal = new ReversalRequest(fixture.terminal, payment);

        assertThat(fixture.submitPayment(0, fixture.createRequest(payment)).refusal())
                .isEqualTo(RefusalCode.UNAVAILABLE);
        assertThat(fixture.countRequestedVotes()).isZero();
        assertThat(fixture.reversePayment(0, reversal).state()).isEqualTo(SettlementOutcome.State.VOIDED);

        tokens.setRevocations(List.of(new CredentialScope(fixture.terminal.merchant(), fixture.terminal.terminalId())));
        assertThat(fixture.reversePayment(0, reversal).refusal()).isEqualTo(RefusalCode.UNAVAILABLE);
        tokens.setLease(() -> true);
        assertThat(fixture.reversePayment(0, reversal).refusal()).isEqualTo(RefusalCode.UNAUTHENTICATED);
    }
}
