package org.signonce.gateway.reversal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.signonce.gateway.config.GatewayConfig;
import org.signonce.gateway.payment.AdmissionControl;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.Environment;
import org.signonce.runtime.simulated.Simulation;

class CompletionWindowTest {
    @Test
    void slowRoundsLeaveAShareOfThePaymentWindow() {
        Environment environment = new Simulation(1, new NetworkId(Hash.ZERO))
                .addClientMachine("gateway")
                .boot();
        var window = new CompletionWindow(
                environment, new ReservedShare(new AdmissionControl(environment, GatewayConfig.DEFAULTS)));

        for (int round = 0; round < 20; round++) {
            CompletionWindow.Slot slot = window.acquireSlot(0, window.getFreeCount(false));
            slot.recordLatency(round == 0 ? 10 : 200);
            slot.release();
        }

        assertThat(window.getFreeCount(false)).isEqualTo(32);
    }
}
