package org.signonce.ledger.state.command;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Certificate;
import org.signonce.protocol.api.ledger.Decision;
import org.signonce.protocol.crypto.NetworkId;

/**
 * The progress of one command. Its certificates, operations, captures or releases are its items, and any other command is one item. An item
 * makes all its lookups before its first change, so missing history interrupts a command only between two items.
 */
public final class CommandProgress {
    public final Command command;
    public final long logPosition;
    public final int itemCount;
    public final List<Decision> decisions = new ArrayList<>();

    /** For each certificate whose entry is in no block yet, the ID of its outcome; otherwise 0. */
    public final byte[] outcomeIds;

    public int appliedCount;
    public boolean hasChanged;
    private @Nullable List<Certificate> certificates;

    public CommandProgress(Command command, long logPosition) {
        this.command = command;
        this.logPosition = logPosition;
        itemCount = switch (command) {
            case Command.SettleCertificates settlement -> settlement.spends().size();
            case Command.RunOperations run -> run.operations().size();
            case Command.ReleaseCoins release -> release.releases().size();
            case Command.CaptureHolds order -> order.captures().size();
            case Command.RecordEvidence _,
                    Command.HoldFunds _,
                    Command.RunHeldRefund _,
                    Command.VoidOversizedSpend _,
                    Command.Control _ -> 1;
        };
        outcomeIds = new byte[itemCount];
    }

    public Command getCommand() {
        return command;
    }

    /** Returns a command that has the effect of the items that are applied. Requires at least one. */
    public Command getAppliedPart() {
        if (appliedCount == itemCount) {
            return command;
        }
        return switch (command) {
            case Command.SettleCertificates settlement -> settlement.limitCertificates(appliedCount);
            case Command.RunOperations run ->
                new Command.RunOperations(run.operations().subList(0, appliedCount));
            case Command.ReleaseCoins release ->
                new Command.ReleaseCoins(release.releases().subList(0, appliedCount));
            case Command.CaptureHolds order ->
                new Command.CaptureHolds(order.signer(), order.captures().subList(0, appliedCount));
            case Command.RecordEvidence _,
                    Command.HoldFunds _,
                    Command.RunHeldRefund _,
                    Command.VoidOversizedSpend _,
                    Command.Control _ -> command;
        };
    }

    /** Requires a command that settles certificates. */
    public List<Certificate> getCertificates(NetworkId networkId) {
        if (certificates == null) {
            certificates = Command.SettleCertificates.readCertificates(networkId, command.encode());
        }
        return certificates;
    }
}
