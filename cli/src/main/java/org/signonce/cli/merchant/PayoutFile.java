package org.signonce.cli.merchant;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.signonce.cli.common.AmountFile;
import org.signonce.protocol.api.gateway.PayoutTransfers;
import org.signonce.protocol.crypto.PublicKey;

/** Reads an {@link AmountFile} with the columns {@code recipient} and {@code amount}. */
final class PayoutFile {
    private PayoutFile() {}

    /** Returns the amounts in the order of the file. */
    static Map<PublicKey, Long> readAmounts(Path file, Function<String, PublicKey> keyParser) throws IOException {
        AmountFile table = AmountFile.read(file, List.of("recipient", "amount"));
        // This precedes the keys' checks, each of which costs a fifth of a millisecond.
        if (table.countRows() > PayoutTransfers.MAX_COUNT) {
            throw new IllegalArgumentException(
                    "a payout has at most %d recipients, got %d; split the file, and give each part its own --payout-id"
                            .formatted(PayoutTransfers.MAX_COUNT, table.countRows()));
        }
        Map<PublicKey, Long> amounts = new LinkedHashMap<>();
        table.visitRows(row -> {
            if (amounts.put(keyParser.apply(row.getCell("recipient")), row.parseAmount()) != null) {
                throw new IllegalArgumentException("an earlier row has the same recipient; add the two amounts");
            }
        });
        if (amounts.isEmpty()) {
            throw new IllegalArgumentException(file + " has no row below its header");
        }
        return amounts;
    }
}
