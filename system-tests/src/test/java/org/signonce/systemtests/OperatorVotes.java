package org.signonce.systemtests;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Input;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** Signs votes with the keys of a cluster's operators, whose nodes then know nothing of them. */
final class OperatorVotes {
    private OperatorVotes() {}

    static Certificate certifySpendToOwner(ClusterExtension cluster, SigningKey owner, Input input) {
        NetworkId networkId = cluster.getNetwork().parameters().networkId();
        PublicKey account = owner.getPublicKey();
        var spend = new Spend(
                networkId,
                account,
                0,
                List.of(input),
                new Payee.Account(account),
                PaymentId.createRandom(0, new Random(1)));
        List<Vote> votes = IntStream.range(
                        0, cluster.getNetwork().committees().getFirst().size())
                .mapToObj(index ->
                        Vote.sign(networkId, spend.id(), cluster.getDeployment().readOperatorKey(index)))
                .toList();
        return new Certificate(spend.sign(owner), votes);
    }
}
