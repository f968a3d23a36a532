package org.signonce.systemtests;

import static org.signonce.systemtests.ClusterExtension.TIMEOUT;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.signonce.client.Wallet;
import org.signonce.client.wallet.WalletConfig;
import org.signonce.protocol.Payee;
import org.signonce.protocol.Payment;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Funded wallets whose keys the test knows, so that it can also sign what an honest wallet would not. */
final class Shoppers {
    private final ClusterExtension cluster;
    private final List<Wallet> wallets = new ArrayList<>();
    private final Map<PublicKey, SigningKey> keys = new HashMap<>();

    Shoppers(ClusterExtension cluster, int walletCount, long lockAmount) throws IOException {
        this(cluster, walletCount, lockAmount, _ -> true);
    }

    Shoppers(ClusterExtension cluster, int walletCount, long lockAmount, Predicate<PublicKey> ownerFilter)
            throws IOException {
        this.cluster = cluster;
        WalletConfig config = WalletConfig.DEFAULT.withAutomaticMaintenance(false);
        for (int i = 0; i < walletCount; i++) {
            SigningKey key = Stream.generate(ClusterExtension::generateKey)
                    .filter(candidate -> ownerFilter.test(candidate.getPublicKey()))
                    .findFirst()
                    .orElseThrow();
            keys.put(key.getPublicKey(), key);
            Wallet wallet = cluster.closeAfterTest(
                    Wallet.create(cluster.getNetwork(), cluster.createDirectory("wallet"), key, config));
            cluster.issueFunds(key.getPublicKey(), lockAmount);
            wallet.fund(lockAmount);
            wallets.add(wallet);
        }
        wallets.forEach(wallet -> wallet.awaitPendingFunds(TIMEOUT));
    }

    List<Wallet> listWallets() {
        return wallets;
    }

    /** Returns a valid payment of the same inputs as {@code payment}. */
    Payment createConflict(Payment payment, PublicKey payee, PaymentId paymentId) {
        Spend spend = payment.spend();
        var conflict = new Spend(
                cluster.getNetwork().parameters().networkId(),
                spend.owner(),
                spend.committeeId(),
                spend.inputs(),
                new Payee.Account(payee),
                paymentId);
        return new Payment(conflict.sign(keys.get(spend.owner())), payment.locks());
    }

    List<Payment> createConflicts(List<Payment> payments) {
        return payments.stream()
                .map(payment -> createConflict(
                        payment, payment.spend().owner(), payment.spend().paymentId()))
                .toList();
    }
}
