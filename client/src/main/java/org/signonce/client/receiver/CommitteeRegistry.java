package org.signonce.client.receiver;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Committee;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.api.ledger.OperatorRecord;
import org.signonce.protocol.api.ledger.Registry;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The committees and convicted operators that a receiver knows: those of genesis, and what the ledger adds. */
public final class CommitteeRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommitteeRegistry.class);
    private static final long MIN_POLL_INTERVAL_MILLIS = 500;
    private static final long MAX_POLL_INTERVAL_MILLIS = 10_000;

    private final Environment environment;
    private final NetworkDirectory directory;
    private final LedgerClient ledger;
    private final Consumer<OperatorRecord> operatorListener;
    private final Map<Integer, Committee> committeesById = new HashMap<>();
    private final Set<PublicKey> joinedOperators = new HashSet<>();
    private final Set<PublicKey> convictedOperators = new TreeSet<>();
    private int partition;
    private boolean isCurrent;

    CommitteeRegistry(
            Environment environment,
            NetworkDirectory directory,
            LedgerClient ledger,
            Consumer<OperatorRecord> operatorListener) {
        this.environment = environment;
        this.directory = directory;
        this.ledger = ledger;
        this.operatorListener = operatorListener;
        directory.committees().forEach(committee -> committeesById.put(committee.id(), committee));
    }

    public @Nullable Committee findCommittee(int committeeId) {
        return committeesById.get(committeeId);
    }

    /** Returns whether the last poll of the ledger succeeded, so that an unknown committee is not registered. */
    public boolean isCurrent() {
        return isCurrent;
    }

    public List<PublicKey> listConvictedOperators() {
        return List.copyOf(convictedOperators);
    }

    /** Returns a mask with bit {@code i} set if member {@code i} of {@code committee} is convicted. */
    public int getConvictedMask(Committee committee) {
        int mask = 0;
        for (int member = 0; member < committee.size() && !convictedOperators.isEmpty(); member++) {
            mask |= convictedOperators.contains(committee.operators().get(member)) ? 1 << member : 0;
        }
        return mask;
    }

    /** Stops counting an operator's votes if {@code evidence} is valid. */
    void addConviction(Evidence evidence) {
        if (!convictedOperators.contains(evidence.operator()) && evidence.verify()) {
            convictedOperators.add(evidence.operator());
            LOGGER.warn("operator {} equivocated; its votes no longer count", evidence.operator());
        }
    }

    void startPolling() {
        // Several polls fit between a committee's registration and the confirmation of its first lock.
        long intervalMillis = Math.clamp(
                directory.parameters().batchIntervalMillis() / 4, MIN_POLL_INTERVAL_MILLIS, MAX_POLL_INTERVAL_MILLIS);
        ledger.getRegistry(partition, result -> {
            isCurrent = result instanceof CallResult.Success;
            if (isCurrent) {
                mergeRegistry(result.getOrThrow());
            }
            // Partition 0 learns registrations first, so the others only serve while it fails.
            partition = isCurrent
                    ? 0
                    : (partition + 1) % directory.ledgerPartitions().size();
            environment.schedule(
                    Duration.ofMillis(isCurrent ? intervalMillis : MIN_POLL_INTERVAL_MILLIS), this::startPolling);
        });
    }

    private void mergeRegistry(Registry registry) {
        for (OperatorRecord operator : registry.joinedOperators()) {
            if (joinedOperators.add(operator.key())) {
                try {
                    operatorListener.accept(operator);
                } catch (IllegalArgumentException exception) {
                    LOGGER.warn("operator {} is unusable: {}", operator.key(), exception.getMessage());
                }
            }
        }
        registry.committees().forEach(committee -> committeesById.putIfAbsent(committee.id(), committee));
        registry.convictions().forEach(this::addConviction);
    }
}
