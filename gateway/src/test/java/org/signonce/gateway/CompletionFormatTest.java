package org.signonce.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.LockProof;
import org.signonce.protocol.Payment;
import org.signonce.protocol.ProvenLock;
import org.signonce.protocol.api.gateway.ReversalRequest;

/** A gateway of 0.2.0 halts on a completion entry with a signed lock proof. */
class CompletionFormatTest {
    @Test
    void peerGetsNoSignedLockProofAndCompletesTheReversal() {
        GatewayFixture fixture = new GatewayFixture(174);
        GatewayFixture.Payer payer = fixture.createPayer();
        LockProof proof = LockProof.LedgerSignature.sign(
                fixture.keys.networkId,
                payer.lock.lock().computeId(fixture.keys.networkId),
                payer.lock.proof().getLockNumber(),
                fixture.keys.ledgerKey);
        Payment payment =
                new Payment(payer.signPayment().signedSpend(), List.of(new ProvenLock(payer.lock.lock(), proof)));
        List<String> copies = new ArrayList<>();
        fixture.simulation.getNetwork().addObserver(message -> {
            if (message.request().method().name().equals("gateway.replicate_completions")) {
                copies.add(HexFormat.of().formatHex(message.request().body()));
            }
        });

        assertThat(fixture.reversePayment(0, new ReversalRequest(fixture.terminal, payment))
                        .isReversed())
                .isTrue();
        fixture.gatewayMachines.getFirst().kill();
        fixture.runBatches(5);

        assertThat(copies)
                .isNotEmpty()
                .noneMatch(copy -> copy.contains(HexFormat.of().formatHex(proof.encode())));
        assertThat(fixture.getBalance(payer.key)).isEqualTo(GatewayFixture.PRICE);
    }
}
