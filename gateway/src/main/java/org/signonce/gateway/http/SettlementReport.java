package org.signonce.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.crypto.PublicKey;

/**
 * Streams an account's movements in a range of confirmed batches as CSV, newest first, between its closing and opening
 * balances. It reads from the ledger only as fast as the client reads.
 *
 * <p>Every text cell is quoted, and is a name from this code or an encoded identifier. None holds text that a payer or
 * merchant chose, so none can start a spreadsheet formula.
 */
final class SettlementReport {
    private static final ObjectWriter ROW_WRITER = CsvMapper.builder()
            .enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS)
            .build()
            .writer(CsvSchema.emptySchema().withLineSeparator("\r\n"));
    private static final List<Object> HEADER =
            List.of("type", "height", "ledger_time", "amount", "balance", "reference", "payment_id", "id");

    private final Exchange exchange;
    private final NetworkParameters parameters;
    private final MovementReader reader;
    private final long fromHeight;
    private final long toHeight;
    private boolean hasStarted;

    /** The balance after the next movement to be written. */
    private long balance;

    SettlementReport(
            Exchange exchange,
            NetworkParameters parameters,
            LedgerClient ledger,
            PublicKey merchant,
            long fromHeight,
            long toHeight) {
        this.exchange = exchange;
        this.parameters = parameters;
        this.fromHeight = fromHeight;
        this.toHeight = toHeight;
        reader = new MovementReader(
                ledger,
                merchant,
                MovementReader.Position.createEndOfBatch(toHeight),
                fromHeight,
                MovementQuery.MAX_LIMIT);
    }

    static String formatBatchTime(NetworkParameters parameters, long height) {
        return Instant.ofEpochMilli(parameters.getBatchTimeMillis(height)).toString();
    }

    void sendRows() {
        reader.readMovements(AccountHandlers.forwardFailure(exchange, this::sendMovements));
    }

    private void sendMovements(List<MovementReader.Item> items) {
        List<List<Object>> rows = new ArrayList<>();
        if (!hasStarted) {
            hasStarted = true;
            balance = reader.getStartBalance();
            exchange.startStream("text/csv; charset=utf-8");
            rows.add(HEADER);
            rows.add(createBalanceRow("closing_balance", toHeight));
        }
        for (MovementReader.Item item : items) {
            rows.add(createMovementRow(item.position().height(), item.movement()));
            balance -= item.movement().getSignedAmount();
        }
        if (items.isEmpty()) {
            rows.add(createBalanceRow("opening_balance", fromHeight - 1));
        }
        try {
            exchange.sendChunk(
                    ROW_WRITER.writeValueAsBytes(rows), items.isEmpty() ? exchange::endStream : this::sendRows);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private List<Object> createBalanceRow(String type, long height) {
        return List.of(type, height, formatBatchTime(parameters, height), 0, balance, "", "", "");
    }

    private List<Object> createMovementRow(long height, AccountMovement movement) {
        Spend spend = movement.spend();
        return List.of(
                movement.kind().name().toLowerCase(Locale.ROOT),
                height,
                formatBatchTime(parameters, height),
                movement.getSignedAmount(),
                balance,
                movement.reference().toString(),
                spend == null ? "" : spend.paymentId().toString(),
                spend == null ? "" : PaymentView.formatId(spend));
    }
}
