package org.signonce.ledger.service;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.api.guarantor.GuarantorMethods;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;

/**
 * On a network that has upgraded from version 0.4.0, delays recoveries and freezes until their locks can be released: a gateway has asked for
 * recalls, and no operator's node has answered as version 0.4.0. It precedes the log, so it is no rule of the replay.
 */
final class RecallActivation {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

    private final Environment environment;
    private final Partition partition;
    private boolean hasUpgradedGateway;
    private boolean areGuarantorsUpgraded;
    private int openProbeCount;
    private @Nullable Endpoint oldGuarantor;

    RecallActivation(Environment environment, Partition partition) {
        this.environment = environment;
        this.partition = partition;
    }

    void recordUpgradedGateway() {
        hasUpgradedGateway = true;
    }

    /** Returns why {@code operations} have to wait, or null. Until the guarantors count as upgraded, it asks them again. */
    @Nullable
    String findDelayReason(List<SignedOperation> operations) {
        if (partition.getState().getRules().getFirstHeight(5) == 1
                || operations.stream().map(SignedOperation::operation).noneMatch(RecallActivation::recallsLocks)) {
            return null;
        }
        if (!hasUpgradedGateway) {
            return "recoveries and freezes need a running gateway of version 0.5.0";
        }
        if (areGuarantorsUpgraded) {
            return null;
        }
        String reason = "recoveries and freezes need guarantors of version 0.5.0; "
                + (oldGuarantor == null ? "the ledger is asking them" : "node=%s is older".formatted(oldGuarantor));
        if (openProbeCount == 0) {
            probeGuarantors();
        }
        return reason;
    }

    private static boolean recallsLocks(Operation operation) {
        return operation instanceof Operation.RecoverOwner
                || (operation instanceof Operation.SetFrozen order && order.isFrozen());
    }

    /** A node that is down does not delay an order, since it can sign no vote either. */
    private void probeGuarantors() {
        List<Endpoint> nodes = partition.getSetup().routing().directory().operators().stream()
                .flatMap(operator -> operator.seedEndpoints().stream())
                .toList();
        List<Endpoint> oldNodes = new ArrayList<>();
        openProbeCount = nodes.size();
        for (Endpoint node : nodes) {
            environment
                    .getNetwork()
                    .call(node, GuarantorMethods.GET_FEATURE_LEVEL, Empty.INSTANCE, PROBE_TIMEOUT, result -> {
                        if (result instanceof CallResult.Failure<Long> failure
                                && failure.code() == ErrorCode.UNKNOWN_METHOD) {
                            oldNodes.add(node);
                        }
                        if (--openProbeCount == 0) {
                            areGuarantorsUpgraded = oldNodes.isEmpty();
                            oldGuarantor = oldNodes.isEmpty() ? null : oldNodes.getFirst();
                        }
                    });
        }
    }
}
