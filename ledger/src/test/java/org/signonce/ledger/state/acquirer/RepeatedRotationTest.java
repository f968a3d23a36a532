package org.signonce.ledger.state.acquirer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.crypto.PublicKey;

class RepeatedRotationTest {
    @Test
    void gatewaysKeepTheirMerchantsThroughTwoRotationsInOneWindow() {
        var network = new TestNetwork(1);
        PublicKey gatewayKey = network.createKey().getPublicKey();
        var acquirer = new Acquirer(List.of(gatewayKey));
        acquirer.rotateKey(network.createKey().getPublicKey(), 1, 100);
        assertThat(acquirer.hasRecentlyReplaced(gatewayKey, 2)).isTrue();

        acquirer.rotateKey(network.createKey().getPublicKey(), 2, 101);

        boolean listsMerchants = acquirer.hasRecentlyReplaced(gatewayKey, 3);
        assertThat(listsMerchants).isTrue();
        assertThat(acquirer.hasRecentlyReplaced(gatewayKey, 102)).isFalse();
    }

    @Test
    void laterRotationListsNoMerchantsForAKeyWhoseWindowHasEnded() {
        var network = new TestNetwork(1);
        PublicKey firstKey = network.createKey().getPublicKey();
        PublicKey secondKey = network.createKey().getPublicKey();
        var acquirer = new Acquirer(List.of(firstKey));
        acquirer.rotateKey(secondKey, 1, 100);

        acquirer.rotateKey(network.createKey().getPublicKey(), 200, 300);

        assertThat(acquirer.hasRecentlyReplaced(firstKey, 201)).isFalse();
        assertThat(acquirer.hasRecentlyReplaced(secondKey, 201)).isTrue();
    }
}
