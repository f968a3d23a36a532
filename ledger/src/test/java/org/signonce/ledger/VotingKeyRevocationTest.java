package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.ExportPage;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorIdentity;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.RelayMethods;
import org.signonce.protocol.api.ledger.RevocationMethods;
import org.signonce.protocol.api.ledger.RevokedKeys;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;

class VotingKeyRevocationTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey issuer = ledger.keys.issuerKey;
    private final SigningKey identityKey = ledger.keys.createKey();
    private final List<PublicKey> operators = ledger.keys.committee.operators();

    private long revokeKey(PublicKey operator) {
        ledger.apply(new Operation.RegisterOperatorIdentity(operator, identityKey.getPublicKey()), issuer);
        return ledger.apply(new Operation.RevokeVotingKey(operator), identityKey);
    }

    @Test
    void receiptWaitsUntilAnotherLedgerNodeHoldsTheList() {
        ledger.apply(new Operation.RegisterOperatorIdentity(operators.getFirst(), identityKey.getPublicKey()), issuer);
        var revocation = ledger.client.signOperation(new Operation.RevokeVotingKey(operators.getFirst()), identityKey);
        var fault = ledger.simulation
                .getNetwork()
                .dropMessages(message -> message.hasMethod(RelayMethods.PUT_REVOKED_KEYS));
        List<CallResult<List<Decision>>> results = new ArrayList<>();

        ledger.client.submitOperations(List.of(revocation), results::add);
        ledger.simulation.runFor(Duration.ofSeconds(3));
        assertThat(results).noneMatch(CallResult.Success.class::isInstance);

        fault.cancel();
        assertThat(ledger.submit(revocation).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void exportNamesTheIdentityKey() {
        long height = revokeKey(operators.getFirst());

        byte[] entry = new ByteWriter()
                .writeByte(39)
                .write(identityKey.getPublicKey())
                .writeByte(37)
                .write(operators.getFirst())
                .toByteArray();
        var entries = new StringBuilder();
        int cursor = 0;
        do {
            int pageCursor = cursor;
            ExportPage page = ledger.call(callback -> ledger.client.exportBatch(0, height, pageCursor, callback));
            entries.append(HexFormat.of().formatHex(page.entries()));
            cursor = page.nextCursor();
        } while (cursor != 0);
        assertThat(entries).containsOnlyOnce(HexFormat.of().formatHex(entry));
    }

    @Test
    void votesStillSettleAndLaterEvidenceMakesTheBondLiable() {
        OwnedLock lock = ledger.fundLock(100);
        SigningKey merchant = ledger.keys.createKey();
        ledger.postBond(operators.get(2), 500);
        revokeKey(operators.get(2));
        assertThat(ledger.getBondDetails(operators.get(2)).status().isFrozen()).isFalse();

        Decision first = ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 60, merchant), 0, 1, 2));
        Decision second = ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 50, merchant), 2, 3, 4));
        ledger.awaitConfirmed(second.height());

        assertThat(List.of(first.outcome(), second.outcome())).containsExactly(Outcome.SETTLED, Outcome.CLAIMED);
        var bond = ledger.getBondDetails(operators.get(2)).status();
        assertThat(bond.isFrozen()).isTrue();
        assertThat(bond.pendingClaimAmount() + bond.paidClaimAmount()).isEqualTo(50);
        assertThat(ledger.submit(new Operation.ReleaseBond(operators.get(2)), issuer)
                        .outcome())
                .isEqualTo(Outcome.BOND_FROZEN);
    }

    @Test
    void walletsAreToldToLeaveACommitteeWithoutAnUnrevokedQuorum() {
        operators.subList(0, 2).forEach(this::revokeKey);
        assertThat(ledger.<Registry>call(ledger.client::getRegistry).retiredCommitteeIds())
                .isEmpty();

        revokeKey(operators.get(2));

        assertThat(ledger.<Registry>call(ledger.client::getRegistry).retiredCommitteeIds())
                .containsExactly(0);
    }

    /** Repeated operations must get their first decision, so a refused one never runs after its signer has been registered. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void decisionsMatchAPlainModelThroughRestarts(long seed) {
        var random = new SplittableRandom(seed);
        List<SigningKey> signers =
                List.of(issuer, identityKey, ledger.keys.createKey(), ledger.keys.operatorKeys.getFirst());
        List<PublicKey> subjects = Stream.concat(operators.stream(), Stream.of(identityKey.getPublicKey()))
                .toList();
        Map<PublicKey, OperatorIdentity> model = new LinkedHashMap<>();
        List<Map.Entry<SignedOperation, Outcome>> submitted = new ArrayList<>();
        for (int step = 0; step < 120; step++) {
            PublicKey operator = subjects.get(random.nextInt(subjects.size()));
            SigningKey signer = signers.get(random.nextInt(signers.size()));
            Operation.OperatorKeyChange change = random.nextBoolean()
                    ? new Operation.RevokeVotingKey(operator)
                    : new Operation.RegisterOperatorIdentity(
                            operator,
                            signers.get(random.nextInt(1, signers.size())).getPublicKey());
            SignedOperation signed = ledger.client.signOperation(change, signer);
            Decision decision = ledger.submit(signed);
            assertThat(decision.outcome()).isEqualTo(applyToModel(model, change, signer, decision.height()));
            submitted.add(Map.entry(signed, decision.outcome()));

            var repeated = submitted.get(random.nextInt(submitted.size()));
            assertThat(ledger.submit(repeated.getKey()).outcome()).isEqualTo(repeated.getValue());
            if (random.nextInt(8) == 0) {
                ledger.awaitConfirmed(decision.height() + random.nextInt(-1, 2));
                ledger.restartAll();
            }
            assertThat(ledger.<List<OperatorIdentity>>call(ledger.client::getOperatorIdentities))
                    .containsExactlyElementsOf(model.values());
        }
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        ledger.restartAll();
        Environment client =
                ledger.simulation.addClientMachine("revocation-reader").boot();
        for (var partition : ledger.directory.ledgerPartitions()) {
            RevokedKeys answer = ledger.call(callback -> client.getNetwork()
                    .call(
                            partition.primary(),
                            RevocationMethods.GET_REVOKED_KEYS,
                            Empty.INSTANCE,
                            SimulatedLedger.INTERVAL,
                            callback));
            assertThat(answer.verify(ledger.parameters)).isTrue();
            assertThat(answer.keys())
                    .isNotEmpty()
                    .isEqualTo(OperatorIdentity.listRevokedKeys(List.copyOf(model.values())));
        }
    }

    private Outcome applyToModel(
            Map<PublicKey, OperatorIdentity> model,
            Operation.OperatorKeyChange change,
            SigningKey signer,
            long height) {
        PublicKey operator = change.operator();
        OperatorIdentity known = model.get(operator);
        if (change instanceof Operation.RegisterOperatorIdentity registration) {
            PublicKey key = registration.identityKey();
            if (!signer.equals(issuer)) {
                return Outcome.UNAUTHORIZED;
            } else if (!operators.contains(operator)) {
                return Outcome.UNKNOWN_OPERATOR;
            } else if (known != null) {
                return known.identityKey().equals(key) ? Outcome.APPLIED : Outcome.ALREADY_REGISTERED;
            } else if (operators.contains(key)) {
                return Outcome.INVALID_TERMS;
            }
            model.put(operator, new OperatorIdentity(operator, key, 0));
        } else if (known == null || !known.identityKey().equals(signer.getPublicKey())) {
            return Outcome.UNAUTHORIZED;
        } else if (!known.isRevoked()) {
            model.put(operator, new OperatorIdentity(operator, known.identityKey(), height));
        }
        return Outcome.APPLIED;
    }
}
