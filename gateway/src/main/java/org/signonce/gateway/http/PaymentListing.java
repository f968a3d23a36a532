package org.signonce.gateway.http;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.MovementReader;
import org.signonce.gateway.settlement.SettlementService;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.StatusRequest;

/** Collects one page of a merchant's payments from its account's movements, and adds each payment's status. */
final class PaymentListing {
    /** Bounds the movements of other kinds that one request skips. */
    private static final int MAX_SKIPPED_MOVEMENTS = 256;

    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,18})-([0-9]{1,9})-([0-9]{1,18})");

    private final Exchange exchange;
    private final GatewayCredential credential;
    private final SettlementService settlements;
    private final MovementReader reader;
    private final int limit;
    private final List<StatusRequest> found = new ArrayList<>();
    private MovementReader.@Nullable Position lastPosition;
    private int skippedCount;

    private record PaymentPage(
            List<PaymentView> payments, @Nullable String nextCursor) {}

    PaymentListing(
            Exchange exchange,
            GatewayCredential credential,
            SettlementService settlements,
            MovementReader reader,
            int limit) {
        this.exchange = exchange;
        this.credential = credential;
        this.settlements = settlements;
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
        for (MovementReader.Item item : items) {
            Spend spend = item.movement().spend();
            if (spend == null ? skippedCount == MAX_SKIPPED_MOVEMENTS : found.size() == limit) {
                MovementReader.Position last = Objects.requireNonNull(lastPosition);
                sendPage(last.height() + "-" + last.partition() + "-" + last.index());
                return;
            }
            lastPosition = item.position();
            if (spend == null) {
                skippedCount++;
            } else {
                found.add(new StatusRequest(credential, spend));
            }
        }
        if (items.isEmpty()) {
            sendPage(null);
        } else if (exchange.isOpen()) {
            readPayments();
        }
    }

    private void sendPage(@Nullable String nextCursor) {
        settlements.getPaymentStatuses(found, outcomes -> {
            List<PaymentView> payments = new ArrayList<>();
            for (int index = 0; index < outcomes.size(); index++) {
                RefusalCode refusal = outcomes.get(index).refusal();
                if (refusal != null) {
                    exchange.sendError(ApiError.ofRefusal(refusal));
                    return;
                }
                payments.add(PaymentView.ofStatus(found.get(index).spend(), outcomes.get(index)));
            }
            exchange.sendJson(new PaymentPage(payments, nextCursor));
        });
    }
}
