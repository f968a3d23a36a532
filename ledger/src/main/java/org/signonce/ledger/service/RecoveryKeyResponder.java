package org.signonce.ledger.service;

import java.time.Duration;
import org.signonce.protocol.api.ledger.OwnerMethods;
import org.signonce.protocol.api.ledger.OwnerStatus;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Responder;

/**
 * Adds the current recovery key, which only partition 0 stores, to another partition's status of a restricted owner. Access control
 * shows a status to the recovery key that it names. The status of any other owner has no amounts.
 */
record RecoveryKeyResponder(Environment environment, Endpoint coordinator, Responder<OwnerStatus> delegate)
        implements Responder<OwnerStatus> {
    static final Duration TIMEOUT = Duration.ofSeconds(1);

    @Override
    public void respond(OwnerStatus status) {
        if (!status.restriction().isRestricted()) {
            delegate.respond(status);
            return;
        }
        environment
                .getNetwork()
                .call(
                        coordinator,
                        OwnerMethods.GET_OWNER_STATUS,
                        status.owner(),
                        TIMEOUT,
                        result -> delegate.respond(status.withRecoveryKey(
                                result instanceof CallResult.Success<OwnerStatus>(OwnerStatus current)
                                        ? current.recoveryKey()
                                        : null)));
    }

    @Override
    public void fail(ErrorCode code, String message) {
        delegate.fail(code, message);
    }

    @Override
    public boolean isOpen() {
        return delegate.isOpen();
    }

    @Override
    public long getArrivalNanos() {
        return delegate.getArrivalNanos();
    }
}
