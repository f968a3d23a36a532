package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.MovementReader;
import org.signonce.protocol.NetworkParameters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.ledger.SpendDetails;
import org.signonce.protocol.crypto.PublicKey;

/** Collects one page of a merchant's payments from its account's movements, and adds each payment's status. */
final class PaymentListing {
    static final ApiError INVALID_CURSOR =
            ApiError.ofInvalidParameter("cursor", "must be the next_cursor of an earlier page");

    /** Bounds the movements of other kinds that one request skips. */
    private static final int MAX_SKIPPED_MOVEMENTS = 256;
    /** The same for the list of one terminal, which also skips the payments of the others. */
    private static final int MAX_SKIPPED_MOVEMENTS_OF_TERMINAL = 8192;

    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,18})-([0-9]{1,9})-([0-9]{1,18})");

    private final Exchange exchange;
    private final PublicKey merchant;
    private final long terminalId;
    private final MerchantNotes notes;
    private final MovementReader reader;
    private final int limit;
    private final List<Spend> found = new ArrayList<>();

    /** The batch of each found payment's movement, by which the period selects it. For a hold, that is its capture. */
    private final List<Long> foundHeights = new ArrayList<>();

    private MovementReader.@Nullable Position lastPosition;
    private int skippedCount;

    private record PaymentPage(
            List<PaymentView> payments, @Nullable String nextCursor) {}

    /** {@code terminalId} may be {@link GatewayCredential#ALL_TERMINALS}. */
    PaymentListing(
            Exchange exchange,
            PublicKey merchant,
            long terminalId,
            MerchantNotes notes,
            MovementReader reader,
            int limit) {
        this.exchange = exchange;
        this.merchant = merchant;
        this.terminalId = terminalId;
        this.notes = notes;
        this.reader = reader;
        this.limit = limit;
    }

    static MovementReader.Position parseCursor(String cursor) {
        Matcher matcher = CURSOR.matcher(cursor);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("expected the next_cursor of an earlier page");
        }
        return new MovementReader.Position(
                Long.parseLong(matcher.group(1)), Integer.parseInt(matcher.group(2)), Long.parseLong(matcher.group(3)));
    }

    void readPayments() {
        reader.readMovements(AccountHandlers.forwardFailure(exchange, this::addMovements));
    }

    private void addMovements(List<MovementReader.Item> items) {
        boolean isFiltered = terminalId != GatewayCredential.ALL_TERMINALS;
        int maxSkippedCount = isFiltered ? MAX_SKIPPED_MOVEMENTS_OF_TERMINAL : MAX_SKIPPED_MOVEMENTS;
        for (MovementReader.Item item : items) {
            Spend spend = item.movement().spend();
            if (spend != null && isFiltered && spend.paymentId().terminalId() != terminalId) {
                spend = null;
            }
            if (spend == null ? skippedCount == maxSkippedCount : found.size() == limit) {
                MovementReader.Position last = Objects.requireNonNull(lastPosition);
                sendPage(last.height() + "-" + last.partition() + "-" + last.index());
                return;
            }
            lastPosition = item.position();
            if (spend == null) {
                skippedCount++;
            } else {
                found.add(spend);
                foundHeights.add(item.position().height());
            }
        }
        if (items.isEmpty()) {
            sendPage(null);
        } else if (exchange.isOpen()) {
            readPayments();
        }
    }

    private void sendPage(@Nullable String nextCursor) {
        NetworkParameters parameters = notes.ledger().getRouting().directory().parameters();
        Consumer<List<SpendDetails>> onDetails =
                details -> notes.fetchTexts(exchange, merchant, found, List.of(), texts -> {
                    List<PaymentView> payments = IntStream.range(0, found.size())
                            .mapToObj(index -> PaymentView.ofDetails(
                                    parameters,
                                    found.get(index),
                                    details.get(index),
                                    foundHeights.get(index),
                                    texts,
                                    null))
                            .toList();
                    exchange.sendJson(new PaymentPage(payments, nextCursor));
                });
        notes.ledger().getSpendDetails(found, AccountHandlers.forwardFailure(exchange, onDetails));
    }
}
