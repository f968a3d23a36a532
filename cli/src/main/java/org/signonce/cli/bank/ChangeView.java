package org.signonce.cli.bank;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.TextTable;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.api.ledger.SupplyChange;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/** A supply change as the commands print it. {@code amount} is positive. */
record ChangeView(
        String type,
        long height,
        String ledgerTime,
        long amount,
        PublicKey account,
        @Nullable String reference,
        PublicKey signer,
        Hash id) {
    static ChangeView of(NetworkParameters parameters, SupplyChange change) {
        return new ChangeView(
                change.kind().getExternalName(),
                change.height(),
                formatBatchTime(parameters, change.height()),
                change.amount(),
                change.account(),
                change.reference() == null ? null : change.reference().text(),
                change.signer(),
                change.operationId());
    }

    static String formatBatchTime(NetworkParameters parameters, long height) {
        return Instant.ofEpochMilli(parameters.getBatchTimeMillis(height)).toString();
    }

    static String formatTable(List<ChangeView> changes) {
        var table = new TextTable("LEDGER_TIME", "TYPE", "AMOUNT", "ACCOUNT", "REFERENCE");
        changes.forEach(change -> table.addRow(
                change.ledgerTime,
                change.type,
                change.amount,
                change.account.toChecksummedHex(),
                Objects.requireNonNullElse(change.reference, "-")));
        return table.toString();
    }
}
