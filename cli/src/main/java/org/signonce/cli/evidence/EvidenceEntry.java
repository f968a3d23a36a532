package org.signonce.cli.evidence;

import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.TextTable;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * One piece of evidence in the commands' output. Only {@code evidence}, its hex encoding, is ever read back: every other
 * field is derived from it.
 *
 * @param organization the operator's name in the network directory, or null if it is not listed there
 * @param secondSpendId for the kind {@code denied_vote}, the ID of the statement
 */
record EvidenceEntry(
        PublicKey operator,
        @Nullable String organization,
        PublicKey owner,
        Hash firstSpendId,
        Hash secondSpendId,
        String kind,
        String evidence) {
    static EvidenceEntry of(Evidence evidence, @Nullable NetworkDirectory network) {
        String organization = network == null
                ? null
                : network.findOperator(evidence.operator())
                        .map(NetworkDirectory.Operator::organization)
                        .orElse(null);
        return new EvidenceEntry(
                evidence.operator(),
                organization,
                evidence.firstSpend().owner(),
                evidence.firstSpend().id(),
                evidence.getSecondId(),
                evidence instanceof Evidence.DoubleVote ? "double_vote" : "denied_vote",
                HexFormat.of().formatHex(evidence.encode()));
    }

    static String formatTable(List<EvidenceEntry> entries) {
        TextTable table = new TextTable("operator", "organization", "first spend", "second spend or statement", "kind");
        for (EvidenceEntry entry : entries) {
            table.addRow(
                    entry.operator(),
                    entry.organization() == null ? "-" : entry.organization(),
                    entry.firstSpendId().toString().substring(0, 16),
                    entry.secondSpendId().toString().substring(0, 16),
                    entry.kind());
        }
        return table.toString();
    }
}
