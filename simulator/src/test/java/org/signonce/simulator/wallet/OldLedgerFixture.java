package org.signonce.simulator.wallet;

import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.LockLimit;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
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
                        hideMethod(
                                hideMethod(environment, LedgerMethods.GET_REGISTERED_TRANSFER),
                                LockLimit.GET_LOCK_LIMIT),
                        LedgerMethods.GET_POLICY,
                        this::lowerRulesVersion),
                LedgerMethods.SUBMIT_OPERATIONS,
                handler -> (caller, submission, responder) -> {
                    boolean needsUpgrade = SignedOperation.LIST_CODEC.decode(testbed.networkId, submission).stream()
                            .anyMatch(signed -> signed.operation() instanceof Operation.ReverseSigned
                                    || signed.operation() instanceof Operation.BankOperation
                                    || signed.operation() instanceof Operation.RegisterTransfer);
                    if (needsUpgrade && !isUpgraded) {
                        responder.fail(ErrorCode.MALFORMED, "unknown operation tag");
                    } else {
                        handler.handle(caller, submission, responder);
                    }
                });
        return testbed;
    }

    private <Q, R> Environment hideMethod(Environment environment, Method<Q, R> method) {
        return Decorators.wrapHandler(environment, method, handler -> (caller, query, responder) -> {
            if (isUpgraded) {
                handler.handle(caller, query, responder);
            } else {
                responder.fail(ErrorCode.UNKNOWN_METHOD, "unknown method " + method.name());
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
