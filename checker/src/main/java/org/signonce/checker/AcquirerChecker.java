package org.signonce.checker;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.signonce.checker.history.NetworkFacts;
import org.signonce.checker.wire.Bytes32;
import org.signonce.checker.wire.LedgerEntry.AccountBinding;
import org.signonce.checker.wire.LedgerEntry.AcquirerChange;
import org.signonce.checker.wire.LedgerEntry.AcquirerRegistration;
import org.signonce.checker.wire.LedgerEntry.KeyRevocation;
import org.signonce.checker.wire.LedgerEntry.KeyRotation;

/** Checks that accounts keep their acquirer and who rotates its key, and derives which reserves are extended. Read-only after the replay. */
final class AcquirerChecker {
    private static final class Acquirer {
        /** The last batch of each extension of reserves, by its first. */
        final TreeMap<Long, Long> extensions = new TreeMap<>();

        @Nullable
        Bytes32 identityKey;

        /** Its key was revoked under rules version 2, so its accounts may register another. */
        boolean isDefunct;

        void extendReserves(long height, long endHeight) {
            Map.Entry<Long, Long> last = extensions.lastEntry();
            extensions.put(last != null && height <= last.getValue() ? last.getKey() : height, endHeight);
        }
    }

    private record Binding(Acquirer acquirer, long height) {}

    private final NetworkFacts facts;
    private final Findings findings;
    private final Map<Integer, NetworkEntries> changesByPartition = new ConcurrentSkipListMap<>();
    private final Map<Bytes32, Acquirer> acquirersByReversalKey = new HashMap<>();
    private final Map<Bytes32, Binding> bindingsByAccount = new HashMap<>();

    AcquirerChecker(NetworkFacts facts, Findings findings) {
        this.facts = facts;
        this.findings = findings;
    }

    /** Thread-safe. */
    void addChange(AcquirerChange change, int partition, long height, long order) {
        changesByPartition
                .computeIfAbsent(partition, _ -> new NetworkEntries())
                .addEntry(change, partition, height, order);
    }

    /** Replays the copy of the lowest exported partition. */
    void replayChanges() {
        changesByPartition.values().stream()
                .findFirst()
                .ifPresent(changes ->
                        changes.forEachInOrder((entry, height) -> applyChange((AcquirerChange) entry, height)));
    }

    /** Returns whether a reserve with {@code releaseHeight} must still exist in the later batch {@code height}. */
    boolean isReserveExtended(Bytes32 account, long releaseHeight, long height) {
        Binding binding = bindingsByAccount.get(account);
        if (binding == null || binding.height() > releaseHeight) {
            return false;
        }
        Map.Entry<Long, Long> extension = binding.acquirer().extensions.floorEntry(releaseHeight);
        return extension != null && height <= extension.getValue();
    }

    private void applyChange(AcquirerChange change, long height) {
        switch (change) {
            case AccountBinding binding -> bindAccount(binding, height);
            case KeyRevocation(Bytes32 key, boolean hasRulesVersion3) -> {
                if (hasRulesVersion3) {
                    getAcquirer(key).extendReserves(height, Long.MAX_VALUE);
                } else {
                    getAcquirer(key).isDefunct = true;
                }
            }
            case AcquirerRegistration(Bytes32 identityKey, Bytes32 key) -> {
                getAcquirer(key).identityKey = identityKey;
                getAcquirer(key).isDefunct = false;
            }
            case KeyRotation rotation -> rotateKey(rotation, height);
        }
    }

    private void bindAccount(AccountBinding binding, long height) {
        Binding previous =
                bindingsByAccount.put(binding.account(), new Binding(getAcquirer(binding.reversalKey()), height));
        if (binding.hasRulesVersion3() && previous != null && !previous.acquirer().isDefunct) {
            findings.addViolation(
                    Check.ACQUIRER_CHANGED,
                    "account %s was bound in batch %d and again in batch %d",
                    binding.account(),
                    previous.height(),
                    height);
        }
    }

    private void rotateKey(KeyRotation rotation, long height) {
        Acquirer acquirer = getAcquirer(rotation.currentKey());
        if (!rotation.signer().equals(acquirer.identityKey)) {
            findings.addViolation(
                    Check.ROTATION_UNAUTHORIZED,
                    "%s rotated reversal key %s in batch %d, but is not its identity key",
                    rotation.signer(),
                    rotation.currentKey(),
                    height);
        }
        // An extension that the ledger ends too early shows as reserved money that moves.
        acquirer.extendReserves(height, Math.max(rotation.extensionEndHeight(), facts.getMinReleaseHeight(height)));
        acquirersByReversalKey.put(rotation.newKey(), acquirer);
    }

    private Acquirer getAcquirer(Bytes32 reversalKey) {
        return acquirersByReversalKey.computeIfAbsent(reversalKey, _ -> new Acquirer());
    }
}
