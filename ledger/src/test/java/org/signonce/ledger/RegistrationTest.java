package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Input;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.PaymentId;
import org.signonce.protocol.Spend;
import org.signonce.protocol.Vote;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

class RegistrationTest {
    private final SimulatedLedger ledger = new SimulatedLedger();
    private final SigningKey issuer = ledger.keys.issuerKey;
    private final SigningKey newcomer = ledger.keys.createKey();
    private final OperatorRecord record =
            new OperatorRecord(newcomer.getPublicKey(), "newcomer", "PEM", List.of("node-0:7000"));
    private final Committee committee = new Committee(7, List.of(newcomer.getPublicKey()), 1);

    @Test
    void registrationsNeedTheIssuerAndKnownOperatorsAndAreImmutable() {
        assertThat(ledger.submit(new Operation.RegisterOperator(record), newcomer)
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);
        assertThat(submitAsIssuer(new Operation.RegisterCommittee(committee))).isEqualTo(Outcome.UNKNOWN_OPERATOR);
        assertThat(submitAsIssuer(new Operation.RegisterOperator(record))).isEqualTo(Outcome.APPLIED);
        assertThat(submitAsIssuer(new Operation.RegisterOperator(record))).isEqualTo(Outcome.ALREADY_REGISTERED);
        assertThat(submitAsIssuer(new Operation.RegisterCommittee(new Committee(0, committee.operators(), 1))))
                .isEqualTo(Outcome.ALREADY_REGISTERED);
        assertThat(submitAsIssuer(new Operation.RetireCommittee(8))).isEqualTo(Outcome.UNKNOWN_COMMITTEE);
    }

    @Test
    void locksOfANewCommitteeStaySpendableAfterItsRetirement() {
        ledger.submit(new Operation.RegisterOperator(record), issuer);
        ledger.awaitConfirmed(ledger.submit(new Operation.RegisterCommittee(committee), issuer)
                .height());
        SigningKey owner = ledger.createAccount(100);
        Operation funding = new Operation.FundLocks(List.of(new LockOrder(
                new LockTerms(
                        owner.getPublicKey(), 7, ledger.parameters.getBatchTimeMillis(SimulatedLedger.DISTANT_HEIGHT)),
                50)));
        SignedOperation funded = ledger.client.signOperation(funding, owner);
        ledger.submit(funded);
        ledger.awaitConfirmed(
                ledger.submit(new Operation.RetireCommittee(7), issuer).height());
        NetworkId networkId = ledger.keys.networkId;
        Input input = new Input(funded.getFundedLocks(networkId).getFirst().computeId(networkId), 0, 50);
        Spend spend = new Spend(
                networkId,
                owner.getPublicKey(),
                7,
                List.of(input),
                new Payee.Account(owner.getPublicKey()),
                new PaymentId(0, 0, 0));

        assertThat(ledger.submit(funding, owner).outcome()).isEqualTo(Outcome.INVALID_TERMS);
        assertThat(ledger.submit(
                                new Certificate(spend.sign(owner), List.of(Vote.sign(networkId, spend.id(), newcomer))))
                        .outcome())
                .isEqualTo(Outcome.SETTLED);
        assertThat(ledger.<Registry>call(callback -> ledger.client.getRegistry(2, callback)))
                .isEqualTo(new Registry(
                        List.of(ledger.keys.committee, committee), List.of(7), List.of(record), List.of()));
    }

    @Test
    void wideCommitteeSurvivesARestartAndIsAbsentFromTheMethodOfTheOldVersion() {
        List<PublicKey> operators = Stream.generate(
                        () -> ledger.keys.createKey().getPublicKey())
                .limit(32)
                .toList();
        for (PublicKey key : operators) {
            String name = "joiner-" + operators.indexOf(key);
            ledger.apply(
                    new Operation.RegisterOperator(new OperatorRecord(key, name, "PEM", List.of("node:7000"))), issuer);
        }
        Committee narrow = new Committee(1, operators.subList(0, 31), 19);
        Committee wide = new Committee(2, operators, 20);
        ledger.apply(new Operation.RegisterCommittee(narrow), issuer);
        ledger.awaitConfirmed(ledger.apply(new Operation.RegisterCommittee(wide), issuer));
        ledger.restartAll();

        Registry oldRegistry = ledger.call(callback -> ledger.clientEnvironment
                .getNetwork()
                .call(
                        ledger.getPrimary(0).getEndpoint(),
                        LedgerMethods.GET_REGISTRY,
                        Empty.INSTANCE,
                        SimulatedLedger.INTERVAL,
                        callback));

        assertThat(oldRegistry.committees()).containsExactly(ledger.keys.committee, narrow);
        assertThat(ledger.<Registry>call(ledger.client::getRegistry).committees())
                .containsExactly(ledger.keys.committee, narrow, wide);
    }

    private Outcome submitAsIssuer(Operation operation) {
        return ledger.submit(operation, issuer).outcome();
    }
}
