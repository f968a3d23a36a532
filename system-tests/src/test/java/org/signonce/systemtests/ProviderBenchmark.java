package org.signonce.systemtests;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.Payout;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.crypto.SigningKey;

/** Times one wallet's transfers at confirmation depth 20. It runs only when named: {@code ./signonce test -Dtest=ProviderBenchmark}. */
class ProviderBenchmark {
    @RegisterExtension
    static final ClusterExtension CLUSTER = new ClusterExtension(ClusterExtension.createSmallDefaultTopology()
            .ledgerPartitions(2)
            .ledgerMirrors(true)
            .confirmationDepth(20)
            .build());

    @Test
    void measurePayouts() throws Exception {
        Wallet provider = CLUSTER.createFundedWallet(1_000_000);
        List<SigningKey> keys =
                Stream.generate(ClusterExtension::generateKey).limit(20_000).toList();
        List<Payout> payouts =
                keys.stream().map(key -> new Payout(key.getPublicKey(), 10)).toList();
        for (int round = 0; round < 4; round++) {
            int transferCount = round == 0 ? 1_000 : payouts.size();
            long startNanos = System.nanoTime();
            List<Payout.Result> results = provider.sendAll(payouts.subList(0, transferCount), "round-" + round);
            double seconds = (System.nanoTime() - startNanos) / 1e9;
            long acceptedCount =
                    results.stream().filter(Payout.Result::isAccepted).count();
            System.out.printf(
                    "accepted %d of %d transfers in %.1f s: %.0f/s%n",
                    acceptedCount, transferCount, seconds, acceptedCount / seconds);
        }
        Wallet recipient = CLUSTER.closeAfterTest(Wallet.create(
                CLUSTER.getNetwork(), CLUSTER.createDirectory("recipient"), keys.getFirst(), WalletConfig.DEFAULT));
        ClusterExtension.waitUntil(
                "four transfers are spendable", () -> recipient.getBalance().spendable() == 40);
    }
}
