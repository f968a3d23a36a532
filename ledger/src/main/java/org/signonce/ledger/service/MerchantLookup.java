package org.signonce.ledger.service;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.signonce.client.ledger.LedgerRouting;
import org.signonce.protocol.api.ledger.AcquirerFeedQuery;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/** Asks partition 0 which accounts are an acquirer's merchants. It orders the bindings, and the others learn them at the end of the batch. */
record MerchantLookup(Environment environment, Partition partition) {
    private static final Duration TIMEOUT = Duration.ofMillis(500);
    private static final Codec<List<PublicKey>> ACCOUNTS_CODEC =
            PublicKey.CODEC.toListCodec("account count", AcquirerFeedQuery.MAX_LIMIT);

    private record Query(PublicKey reversalKey, List<PublicKey> accounts) {}

    private static final Method<Query, List<PublicKey>> SELECT_MERCHANTS = new Method<>(
            780,
            "ledger.select_merchants",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, query) -> writer.write(query.reversalKey()).writeList(query.accounts()),
                    reader -> new Query(PublicKey.readFrom(reader), ACCOUNTS_CODEC.read(reader))),
            ACCOUNTS_CODEC);

    void register() {
        environment.getNetwork().register(SELECT_MERCHANTS, (_, query, responder) -> {
            if (partition.admit(responder)) {
                partition.respondWhenCommitted(
                        responder,
                        query.accounts().stream()
                                .filter(account -> partition.getView().isAcquirerKey(query.reversalKey(), account))
                                .toList());
            }
        });
    }

    /** Passes whether each of {@code accounts} is bound to the acquirer of {@code reversalKey}, or an empty map if partition 0 does not answer. */
    void classifyAccounts(PublicKey reversalKey, List<PublicKey> accounts, Consumer<Map<PublicKey, Boolean>> callback) {
        if (accounts.isEmpty()) {
            callback.accept(Map.of());
            return;
        }
        Endpoint coordinator = partition.getSetup().routing().getPrimary(LedgerRouting.COORDINATOR_PARTITION);
        environment
                .getNetwork()
                .call(coordinator, SELECT_MERCHANTS, new Query(reversalKey, accounts), TIMEOUT, result -> {
                    Map<PublicKey, Boolean> answers = new HashMap<>();
                    if (result instanceof CallResult.Success<List<PublicKey>>(List<PublicKey> merchants)) {
                        accounts.forEach(account -> answers.put(account, false));
                        merchants.forEach(account -> answers.put(account, true));
                    }
                    callback.accept(answers);
                });
    }
}
