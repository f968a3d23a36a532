package org.signonce.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Terminal;
import org.signonce.client.Wallet;
import org.signonce.client.terminal.Tap;
import org.signonce.cluster.Role;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payment;
import org.signonce.protocol.api.ledger.ClaimTotals;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Real processes: the ledger recognizes a gateway by its TLS certificate, and bonds pay that gateway's claims first. */
class ClaimRankSystemTest {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .settings(Map.of(Role.LEDGER, Map.of("claim_window_millis", 8_000, "genesis_min_bond", 40)))
            .build());

    /** The test signs votes with the operators' keys, so their nodes know nothing of the owner's own spends. */
    @Test
    void lockAndBondsPayTheMerchantBeforeTheOwnersOwnClaim() throws Exception {
        PublicKey merchant = CLUSTER.createMerchant().getPublicKey();
        SigningKey owner = ClusterExtension.generateKey();
        Wallet wallet = CLUSTER.createFundedWallet(owner, 1_000_000);
        Terminal terminal = CLUSTER.openTerminal(merchant);
        Tap tap = terminal.beginTap(1000);
        Payment payment = wallet.pay(tap.getInvoice());
        Hash lockId = payment.spend().inputs().getFirst().lockId();
        submitAnonymously(OperatorVotes.certifySpendToOwner(CLUSTER, owner, new Input(lockId, 900, 999_100)));

        assertThat(terminal.submit(tap, payment, ClusterExtension.TAP_TIMEOUT).isAccepted())
                .isTrue();
        ClusterExtension.waitUntil(
                "the gateway has submitted the claim",
                () -> CLUSTER.getLedger().getClaimTotals(merchant).claimCount() == 1);
        Certificate ownClaim = OperatorVotes.certifySpendToOwner(CLUSTER, owner, new Input(lockId, 0, 1_000_000));
        submitAnonymously(ownClaim);
        ClusterExtension.waitUntil(
                "the bonds have paid",
                () -> CLUSTER.getLedger().getSpendDetails(ownClaim.spend()).bondPaidAmount() > 0);

        assertThat(CLUSTER.getLedger().getSpendDetails(payment.spend()).isPriorityClaim())
                .isTrue();
        ClusterExtension.waitUntil(
                "the merchant has the price",
                () -> CLUSTER.getLedger().getAccount(merchant).balance() == 1000);
        assertThat(CLUSTER.getLedger().getClaimTotals(merchant)).isEqualTo(new ClaimTotals(1, 100, 100, 0));
    }

    private static void submitAnonymously(Certificate certificate) {
        assertThat(CLUSTER.getLedger().submit(certificate).outcome().isRefusal())
                .isFalse();
    }
}
