package org.signonce.simulator.wallet;

import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.simulator.guarantor.Decorators;
import org.signonce.simulator.network.NetworkScenario;
import org.signonce.simulator.network.Testbed;

/** Makes a testbed's ledger report rules version 4 and fail the newer requests while {@link #isUpgraded} is false. */
final class OldLedgerFixture {
    boolean isUpgraded;

    OldLedgerFixture(boolean isUpgraded) {
        this.isUpgraded = isUpgraded;
    }

    Testbed createTestbed() {
        var testbed = new Testbed(
                1, _ -> NetworkScenario.createScripted(1, NetworkScenario.Behavior.HONEST, Shop.LONG_LIFETIME_MILLIS));
        testbed.environmentDecorator = (_, environment) -> Decorators.wrapHandler(
                Decorators.rewriteResponses(
                        hideRegistrations(environment), LedgerMethods.GET_POLICY, this::lowerRulesVersion),
                LedgerMethods.SUBMIT_OPERATIONS,
                handler -> (caller, submission, responder) -> {
                    boolean needsUpgrade = SignedOperation.LIST_CODEC.decode(testbed.networkId, submission).stream()
                            .anyMatch(signed -> signed.operation() instanceof Operation.ReverseSigned
                                    || signed.operation() instanceof Operation.RegisterTransfer);
                    if (needsUpgrade && !isUpgraded) {
                        responder.fail(ErrorCode.MALFORMED, "unknown operation tag");
                    } else {
                        handler.handle(caller, submission, responder);
                    }
                });
        return testbed;
    }

    private Environment hideRegistrations(Environment environment) {
        return Decorators.wrapHandler(
                environment, LedgerMethods.GET_REGISTERED_TRANSFER, handler -> (caller, query, responder) -> {
                    if (isUpgraded) {
                        handler.handle(caller, query, responder);
                    } else {
                        responder.fail(ErrorCode.UNKNOWN_METHOD, "unknown method get_registered_transfer");
                    }
                });
    }

    private NetworkPolicy lowerRulesVersion(NetworkPolicy policy) {
        return new NetworkPolicy(
                isUpgraded ? policy.rulesVersion() : 4,
                policy.rulesHeight(),
                policy.minQuorumOverlap(),
                policy.minBond(),
                policy.reversalWindowMillis(),
                policy.committees());
    }
}
