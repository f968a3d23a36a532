package org.signonce.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.dataformat.csv.CsvGenerator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.CsvText;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.AccountMovement;
import org.signonce.protocol.api.ledger.MovementQuery;
import org.signonce.protocol.api.ledger.PaymentEvent;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;

/**
 * Streams an account's movements in a range of confirmed batches as CSV, newest first, between its closing and opening
 * balances. It reads from the ledger only as fast as the client reads.
 *
 * <p>Every text cell is quoted. A merchant's text that a spreadsheet would read as a formula gets a leading apostrophe.
 */
final class SettlementReport {
    private static final ObjectWriter ROW_WRITER = CsvMapper.builder()
            .enable(CsvGenerator.Feature.ALWAYS_QUOTE_STRINGS)
            .build()
            .writer(CsvSchema.emptySchema().withLineSeparator("\r\n"));
    private static final List<Object> HEADER = List.of(
            "type",
            "height",
            "ledger_time",
            "amount",
            "balance",
            "reference",
            "payment_id",
            "id",
            "order_reference",
            "cause",
            "refund_id",
            "tip_amount",
            "recipient",
            "payout_id");

    private final Environment environment;
    private final Exchange exchange;
    private final MerchantNotes notes;
    private final PublicKey merchant;
    private final RepaymentMatcher repayments;
    private final NetworkParameters parameters;
    private final MovementReader reader;
    private final long fromHeight;
    private final long toHeight;
    private boolean hasStarted;

    /** The balance after the next movement to be written. */
    private long balance;

    SettlementReport(
            Environment environment,
            Exchange exchange,
            MerchantNotes notes,
            PublicKey merchant,
            long fromHeight,
            long toHeight) {
        LedgerClient ledger = notes.ledger();
        this.environment = environment;
        this.exchange = exchange;
        this.notes = notes;
        this.merchant = merchant;
        parameters = ledger.getRouting().directory().parameters();
        repayments = new RepaymentMatcher(ledger.getMerchantQueries(), merchant);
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
        List<Spend> spends = items.stream()
                .map(item -> item.movement().spend())
                .filter(Objects::nonNull)
                .toList();
        repayments.findCauses(exchange, items, causes -> {
            Consumer<MerchantNotes.Texts> onTexts = texts -> PayoutNotes.findTransfers(
                    notes,
                    exchange,
                    merchant,
                    items,
                    payouts -> environment.offload(
                            () -> formatRows(items, causes, texts, payouts),
                            chunk -> sendChunk(chunk, items.isEmpty())));
            notes.fetchTexts(exchange, merchant, spends, causes.values(), onTexts);
        });
    }

    private void sendChunk(byte[] chunk, boolean isLast) {
        if (!hasStarted) {
            hasStarted = true;
            exchange.startStream("text/csv; charset=utf-8");
        }
        exchange.sendChunk(chunk, isLast ? exchange::endStream : this::sendRows);
    }

    /** Runs off the event loop, which does not use this report meanwhile. */
    private byte[] formatRows(
            List<MovementReader.Item> items,
            Map<MovementReader.Position, PaymentEvent> causes,
            MerchantNotes.Texts texts,
            Map<Hash, PayoutNotes.Transfer> payouts) {
        List<List<Object>> rows = new ArrayList<>();
        if (!hasStarted) {
            balance = reader.getStartBalance();
            rows.add(HEADER);
            rows.add(createBalanceRow("closing_balance", toHeight));
        }
        for (MovementReader.Item item : items) {
            rows.add(createMovementRow(
                    item.position().height(),
                    item.movement(),
                    causes.get(item.position()),
                    texts,
                    payouts.get(item.movement().reference())));
            balance -= item.movement().getSignedAmount();
        }
        if (items.isEmpty()) {
            rows.add(createBalanceRow("opening_balance", fromHeight - 1));
        }
        try {
            return ROW_WRITER.writeValueAsBytes(rows);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private List<Object> createBalanceRow(String type, long height) {
        List<Object> row = new ArrayList<>(List.of(type, height, formatBatchTime(parameters, height), 0, balance));
        row.addAll(Collections.nCopies(HEADER.size() - row.size(), ""));
        return row;
    }

    private List<Object> createMovementRow(
            long height,
            AccountMovement movement,
            @Nullable PaymentEvent cause,
            MerchantNotes.Texts texts,
            PayoutNotes.@Nullable Transfer payout) {
        Spend spend = cause == null ? movement.spend() : cause.spend();
        // Only the payment's own row has the tip, so that the column can be summed.
        Long tipAmount = spend == null || cause != null ? null : texts.findTipAmount(spend, movement.getSignedAmount());
        return List.of(
                movement.kind().name().toLowerCase(Locale.ROOT),
                height,
                formatBatchTime(parameters, height),
                movement.getSignedAmount(),
                balance,
                movement.reference().toString(),
                spend == null ? "" : spend.paymentId().toString(),
                spend == null ? "" : PaymentView.formatId(spend),
                spend == null ? "" : CsvText.escapeText(texts.findOrderReference(spend)),
                cause == null ? "" : cause.kind() == PaymentEvent.Kind.REFUNDED ? "refund" : "reversal",
                cause == null ? "" : CsvText.escapeText(texts.findRefundId(cause)),
                tipAmount == null ? "" : tipAmount,
                payout == null ? "" : payout.recipient(),
                payout == null ? "" : CsvText.escapeText(payout.payoutId()));
    }
}
