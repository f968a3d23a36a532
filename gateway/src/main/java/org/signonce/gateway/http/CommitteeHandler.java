package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.api.ledger.BondStatus;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/** Tells a merchant how hard a double spend is in each committee, and which bonds would pay for it. */
record CommitteeHandler(LedgerClient ledger, MerchantLimiter limiter) {
    private record MemberView(
            @Nullable String name,
            PublicKey key,
            boolean convicted,
            boolean revoked,
            long bond,
            long pendingClaimAmount,
            long paidClaimAmount) {}

    /**
     * @param collusionThreshold 2k - n
     * @param minBondCover the least that the bonds of so many members, neither convicted nor revoked, hold beyond their pending claims
     */
    private record CommitteeView(
            int id,
            String state,
            int threshold,
            int size,
            int collusionThreshold,
            long toleratedFailures,
            long minBondCover,
            List<MemberView> members) {}

    Consumer<Exchange> prepareList(ApiRequest request) {
        return limiter.limitAction(request.requireMerchant(), exchange -> {
            Consumer<NetworkPolicy> onPolicy = policy -> ledger.getRegistry(
                    AccountHandlers.forwardFailure(exchange, registry -> fetchRevokedKeys(exchange, policy, registry)));
            ledger.getPolicy(AccountHandlers.forwardFailure(exchange, onPolicy));
        });
    }

    private void fetchRevokedKeys(Exchange exchange, NetworkPolicy policy, Registry registry) {
        ledger.getOperatorIdentities(AccountHandlers.forwardFailure(
                exchange,
                identities ->
                        sendCommittees(exchange, policy, registry, OperatorIdentity.listRevokedKeys(identities))));
    }

    private void sendCommittees(
            Exchange exchange, NetworkPolicy policy, Registry registry, List<PublicKey> revokedKeys) {
        List<PublicKey> operators = registry.committees().stream()
                .flatMap(committee -> committee.operators().stream())
                .distinct()
                .toList();
        ledger.getMerchantQueries().getBonds(operators, AccountHandlers.forwardFailure(exchange, bonds -> {
            List<CommitteeView> committees = new ArrayList<>();
            for (Committee committee : registry.committees()) {
                List<MemberView> members = committee.operators().stream()
                        .map(key -> describeMember(
                                registry, key, revokedKeys.contains(key), bonds.get(operators.indexOf(key))))
                        .toList();
                committees.add(describeCommittee(committee, policy, members));
            }
            exchange.sendJson(Map.of("committees", committees));
        }));
    }

    private MemberView describeMember(Registry registry, PublicKey key, boolean isRevoked, BondStatus bond) {
        String name = ledger.getRouting()
                .directory()
                .findOperator(key)
                .map(NetworkDirectory.Operator::organization)
                .or(() -> registry.joinedOperators().stream()
                        .filter(operator -> operator.key().equals(key))
                        .map(OperatorRecord::organization)
                        .findFirst())
                .orElse(null);
        return new MemberView(
                name,
                key,
                bond.isFrozen(),
                isRevoked,
                bond.amount(),
                bond.pendingClaimAmount(),
                bond.paidClaimAmount());
    }

    private static CommitteeView describeCommittee(
            Committee committee, NetworkPolicy policy, List<MemberView> members) {
        int collusionThreshold = 2 * committee.threshold() - committee.size();
        List<MemberView> voting = members.stream()
                .filter(member -> !member.convicted() && !member.revoked())
                .toList();
        return new CommitteeView(
                committee.id(),
                policy.isOpen(committee.id())
                                && members.stream()
                                                .filter(member -> !member.revoked())
                                                .count()
                                        >= committee.threshold()
                        ? "open"
                        : "closed",
                committee.threshold(),
                committee.size(),
                collusionThreshold,
                Math.max(0, voting.size() - committee.threshold()),
                voting.stream()
                        .mapToLong(member -> Math.max(0, member.bond() - member.pendingClaimAmount()))
                        .sorted()
                        .limit(collusionThreshold)
                        .sum(),
                members);
    }
}
