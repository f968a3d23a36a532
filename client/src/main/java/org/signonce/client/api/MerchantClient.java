package org.signonce.client.api;

import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.PaymentId;

/** The requests of a till and of its merchant's back office. A terminal's key reaches only that terminal's payments. */
public record MerchantClient(ApiClient api) {
    private static final int PAGE_SIZE = 100;

    private record Listing(
            List<PaymentList.Item> payments, @Nullable String nextCursor) {}

    /** Stores the reference of a tap, before or after it. It cannot be changed. */
    public void addOrderReference(PaymentId paymentId, String orderReference) throws InterruptedException {
        api.fetchJson(
                "/v1/order-references", Map.of("payment_id", paymentId.toString(), "order_reference", orderReference));
    }

    /** Records that {@code tipAmount} of the tap's whole {@code amount} is a tip. It cannot be changed. */
    public void addTip(PaymentId paymentId, long amount, long tipAmount) throws InterruptedException {
        api.fetchJson(
                "/v1/tips", Map.of("payment_id", paymentId.toString(), "amount", amount, "tip_amount", tipAmount));
    }

    /** Returns the payments that the ledger has recorded on {@code day}. */
    public PaymentList listDay(LocalDate day, ZoneId zone) throws InterruptedException {
        return listPayments(day.toString(), day.toString(), zone.getId(), null);
    }

    /**
     * Returns all payments of a period. {@code from} and {@code to} are days, both included, or RFC 3339 times.
     *
     * @param terminalId null selects all terminals that the key reaches
     */
    public PaymentList listPayments(
            @Nullable String from, @Nullable String to, String timeZone, @Nullable Long terminalId)
            throws InterruptedException {
        String path = "/v1/payments?limit=" + PAGE_SIZE
                + ApiClient.formatParameter("from", from)
                + ApiClient.formatParameter("to", to)
                + ApiClient.formatParameter("time_zone", timeZone)
                + ApiClient.formatParameter("terminal_id", terminalId);
        List<PaymentList.Item> payments = new ArrayList<>();
        String cursor = null;
        do {
            Listing page =
                    api.fetchValue("GET", path + ApiClient.formatParameter("cursor", cursor), null, Listing.class);
            payments.addAll(page.payments());
            cursor = page.nextCursor();
        } while (cursor != null);
        return new PaymentList(payments);
    }

    /** Returns up to {@code limit} events, at most 1,000. A null {@code cursor} starts with the oldest. It needs the merchant's key. */
    public EventPage readEvents(@Nullable String cursor, int limit) throws InterruptedException {
        return EventPage.fetch(api, "/v1/events?", cursor, limit);
    }

    /** Its methods need the merchant's key. */
    public WebhookRegistry getWebhooks() {
        return new WebhookRegistry(api, "/v1/webhooks");
    }
}
