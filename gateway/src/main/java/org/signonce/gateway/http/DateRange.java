package org.signonce.gateway.http;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.NetworkParameters;

/** The batches whose ledger time is within the query parameters {@code from} and {@code to}. Both heights are inclusive. */
record DateRange(long fromHeight, long toHeight) {
    private static final int MAX_YEAR = 9999;

    /** A date includes its whole day in {@code time_zone}. A timestamp is included as {@code from} and excluded as {@code to}. */
    static DateRange parseQuery(NetworkParameters parameters, Parameters query) {
        ZoneId zone =
                query.hasField("time_zone") ? query.parseString("time_zone", DateRange::parseZone) : ZoneOffset.UTC;
        long fromMillis = query.hasField("from") ? query.parseString("from", text -> parseMillis(text, zone, 0)) : 0;
        long fromHeight = Math.max(1, parameters.getFirstHeightAtOrAfter(fromMillis));
        if (!query.hasField("to")) {
            return new DateRange(fromHeight, Long.MAX_VALUE);
        }
        long toMillis = query.parseString("to", text -> parseMillis(text, zone, 1));
        if (toMillis <= fromMillis) {
            throw ApiException.ofInvalidParameter("to", "must not be earlier than from");
        }
        return new DateRange(fromHeight, Math.max(0, parameters.getFirstHeightAtOrAfter(toMillis) - 1));
    }

    private static ZoneId parseZone(String text) {
        try {
            return ZoneId.of(restorePlusSign(text));
        } catch (DateTimeException exception) {
            throw new IllegalArgumentException(
                    "expected a name such as Europe/Berlin, or an offset such as -05:00", exception);
        }
    }

    private static long parseMillis(String text, ZoneId zone, int addedDays) {
        try {
            OffsetDateTime time = text.contains(":")
                    ? OffsetDateTime.parse(restorePlusSign(text))
                    : LocalDate.parse(text)
                            .plusDays(addedDays)
                            .atStartOfDay(zone)
                            .toOffsetDateTime();
            Arguments.requireInRange("the year", time.getYear(), 0, MAX_YEAR + 1);
            return time.toInstant().toEpochMilli();
        } catch (DateTimeException exception) {
            throw new IllegalArgumentException(
                    "expected a date such as 2027-01-31, or a time such as 2027-01-31T18:00:00Z", exception);
        }
    }

    /** A query string turns an unescaped plus sign into a space. */
    private static String restorePlusSign(String text) {
        return text.replace(' ', '+');
    }
}
