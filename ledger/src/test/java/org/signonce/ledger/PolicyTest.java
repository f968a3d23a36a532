package org.signonce.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.signonce.ledger.SimulatedLedger.OwnedLock;
import org.signonce.protocol.Committee;
import org.signonce.protocol.LockTerms;
import org.signonce.protocol.Payee;
import org.signonce.protocol.SignedSpend;
import org.signonce.protocol.TestNetwork;
import org.signonce.protocol.api.ledger.BondDetails;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.api.ledger.LockOrder;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.NetworkPolicy.CommitteeState;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;

/** The floor on 2k - n and the minimum bond, in a network whose genesis committee is 5-of-7. */
class PolicyTest {
    private static final long MIN_BOND = 500;

    private final SimulatedLedger ledger =
            new SimulatedLedger(new TestNetwork(1, 5, 7), 1, 3, 1, SimulatedLedger.createConfig(8, MIN_BOND));
    private final SigningKey issuer = ledger.keys.issuerKey;
    private final List<PublicKey> operators = ledger.keys.committee.operators();

    @AfterEach
    void auditBatches() {
        new ExportAudit(ledger);
    }

    @Test
    void genesisOperatorsAreBondedOnceAndTakeLocksInTheFirstBatch() {
        assertThat(fund(0)).isEqualTo(new Decision(Outcome.APPLIED, 1));
        ledger.restartAll();
        ledger.awaitConfirmed(2);

        assertThat(ledger.getPolicy(2))
                .isEqualTo(new NetworkPolicy(
                        6, 1, 3, MIN_BOND, 8000, List.of(new NetworkPolicy.CommitteeStatus(0, CommitteeState.OPEN))));
        assertThat(operators)
                .allSatisfy(
                        operator -> assertThat(ledger.getBondDetails(operator).payers())
                                .containsExactly(new BondDetails.Payer(issuer.getPublicKey(), MIN_BOND)));
    }

    @Test
    void committeeBelowTheFloorOrWithAnUnbondedMemberIsNotRegistered() {
        PublicKey newcomer = ledger.keys.createKey().getPublicKey();
        var operator = new OperatorRecord(newcomer, "newcomer", "", List.of());
        ledger.awaitConfirmed(
                ledger.submit(new Operation.RegisterOperator(operator), issuer).height());
        Committee alone = new Committee(1, List.of(newcomer), 1);
        Committee wide = new Committee(1, List.of(newcomer, operators.get(0), operators.get(1)), 3);

        assertThat(List.of(register(alone), register(wide))).containsOnly(Outcome.INVALID_TERMS);
        ledger.postBond(newcomer, MIN_BOND - 1);
        assertThat(register(wide)).isEqualTo(Outcome.INVALID_TERMS);
        ledger.postBond(newcomer, 1);
        assertThat(List.of(register(alone), register(wide))).containsExactly(Outcome.INVALID_TERMS, Outcome.APPLIED);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);
        assertThat(fund(1).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void raisedFloorClosesWeakerCommitteesAndTheirLocksStaySpendable() {
        OwnedLock lock = ledger.fundLock(100);
        register(new Committee(1, operators, 6));
        assertThat(ledger.submit(new Operation.SetMinQuorumOverlap(5), lock.ownerKey())
                        .outcome())
                .isEqualTo(Outcome.UNAUTHORIZED);

        ledger.awaitConfirmed(
                ledger.submit(new Operation.SetMinQuorumOverlap(5), issuer).height());

        assertClosed(CommitteeState.BELOW_FLOOR);
        assertThat(fund(1).outcome()).isEqualTo(Outcome.APPLIED);
        SignedSpend renewal = ledger.createSpend(
                lock.ownerKey(), new Payee.NewLock(ledger.createTerms(lock.owner(), 99)), lock.range(0, 10));
        assertThat(ledger.submit(ledger.certify(renewal)).outcome()).isEqualTo(Outcome.SETTLED_TO_ACCOUNT);
        assertThat(Stream.of(4, 1000)
                        .map(floor -> ledger.submit(new Operation.SetMinQuorumOverlap(floor), issuer)
                                .outcome()))
                .containsOnly(Outcome.INVALID_TERMS);
    }

    @Test
    void raisedMinimumBondClosesACommitteeUntilEveryMemberMeetsIt() {
        ledger.awaitConfirmed(
                ledger.submit(new Operation.SetMinBond(MIN_BOND + 1), issuer).height());
        operators.subList(1, 7).forEach(operator -> ledger.postBond(operator, 1));
        ledger.restartAll();
        assertClosed(CommitteeState.UNDERBONDED);

        ledger.postBond(operators.getFirst(), 1);
        ledger.awaitConfirmed(ledger.getSealedHeight() + 1);

        assertThat(fund(0).outcome()).isEqualTo(Outcome.APPLIED);
    }

    @Test
    void claimThatLeavesABondBelowTheMinimumClosesItsCommittee() {
        OwnedLock lock = ledger.fundLock(100);
        ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 10, issuer)));

        Decision claim = ledger.submit(ledger.certify(ledger.createSpend(lock, 0, 10, issuer), 2, 3, 4, 5, 6));
        ledger.awaitConfirmed(claim.height() + SimulatedLedger.CLAIM_WINDOW_BATCHES);

        assertClosed(CommitteeState.UNDERBONDED);
    }

    private void assertClosed(CommitteeState expectedState) {
        for (int partition : List.of(0, 1, 2)) {
            Registry registry = ledger.call(callback -> ledger.client.getRegistry(partition, callback));
            assertThat(registry.retiredCommitteeIds()).containsExactly(0);
            assertThat(ledger.getPolicy(partition).committees().getFirst().state())
                    .isEqualTo(expectedState);
        }
        assertThat(fund(0).outcome()).isEqualTo(Outcome.INVALID_TERMS);
    }

    private Outcome register(Committee committee) {
        return ledger.submit(new Operation.RegisterCommittee(committee), issuer).outcome();
    }

    private Decision fund(int committeeId) {
        SigningKey payer = ledger.createAccount(10);
        var terms = new LockTerms(payer.getPublicKey(), committeeId, ledger.parameters.getBatchTimeMillis(500));
        return ledger.submit(new Operation.FundLocks(List.of(new LockOrder(terms, 10))), payer);
    }
}
