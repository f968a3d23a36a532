package org.signonce.cli.bank;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import org.signonce.cli.common.TextTable;
import org.signonce.client.bank.StatementReader;
import org.signonce.client.bank.SupplyStatement;
import org.signonce.protocol.CsvText;
import org.signonce.protocol.NetworkParameters;
import org.signonce.runtime.config.Json;

/** The text, CSV and JSON forms of one day's statement. */
record StatementFormat(NetworkParameters parameters, LocalDate date, ZoneId zone) {
    /** @param status {@code final}, or {@code provisional} while the day's last batch is not confirmed */
    record Summary(
            String date,
            String timeZone,
            String status,
            long firstHeight,
            long lastHeight,
            long openingOutstanding,
            long minted,
            long issued,
            long unlistedIssued,
            long redeemed,
            long closingOutstanding,
            long closingAccounts,
            long closingLocks,
            long closingBonds,
            long difference) {}

    Summary createSummary(SupplyStatement statement) {
        SupplyStatement.Outstanding closing = statement.closing();
        return new Summary(
                date.toString(),
                zone.getId(),
                statement.isFinal() ? "final" : "provisional",
                statement.firstHeight(),
                statement.lastHeight(),
                statement.opening().getTotal(),
                statement.minted(),
                statement.issued(),
                statement.unlistedIssued(),
                statement.redeemed(),
                closing.getTotal(),
                closing.accounts(),
                closing.locks(),
                closing.bonds(),
                statement.getDifference());
    }

    String formatText(SupplyStatement statement) {
        Summary summary = createSummary(statement);
        var table = new TextTable("Outstanding at the start", String.valueOf(summary.openingOutstanding()));
        table.addRow("+ Minted for bank references", summary.minted());
        table.addRow("+ Issued without a reference", summary.issued());
        table.addRow("- Redeemed", summary.redeemed());
        table.addRow("Outstanding at the end", summary.closingOutstanding());
        table.addRow("  in accounts", summary.closingAccounts());
        table.addRow("  in locks", summary.closingLocks());
        table.addRow("  in bonds", summary.closingBonds());
        table.addRow("Difference", summary.difference());
        String status = statement.isFinal()
                ? "final"
                : "provisional, up to " + ChangeView.formatBatchTime(parameters, statement.lastHeight());
        return "Statement of %s in %s (%s), in minor units\n%s".formatted(date, zone, status, table);
    }

    /** Only changes have an {@code amount}, so that column sums to the growth of the outstanding money. */
    SupplyStatement writeCsv(StatementReader reader, Writer writer) {
        BankFile.writeRow(
                writer, "type", "amount", "total", "height", "ledger_time", "account", "reference", "signer", "id");
        AtomicLong outstanding = new AtomicLong(reader.getOpening().getTotal());
        long openingHeight = reader.getFirstHeight() - 1;
        writeTotal(writer, "opening_outstanding", "", outstanding.get(), openingHeight);
        long unlisted = reader.getUnlistedIssued();
        if (unlisted != 0) {
            writeTotal(writer, "unlisted_issued", unlisted, outstanding.addAndGet(unlisted), openingHeight + 1);
        }
        SupplyStatement statement = reader.readChanges(change -> {
            ChangeView view = ChangeView.of(parameters, change);
            BankFile.writeRow(
                    writer,
                    view.type(),
                    change.getSignedAmount(),
                    outstanding.addAndGet(change.getSignedAmount()),
                    view.height(),
                    view.ledgerTime(),
                    view.account().toString(),
                    CsvText.escapeText(view.reference()),
                    view.signer().toString(),
                    view.id().toString());
        });
        ObjLongConsumer<String> totals = (type, total) -> writeTotal(writer, type, "", total, statement.lastHeight());
        totals.accept("minted", statement.minted());
        totals.accept("issued", statement.issued());
        totals.accept("redeemed", statement.redeemed());
        totals.accept("closing_accounts", statement.closing().accounts());
        totals.accept("closing_locks", statement.closing().locks());
        totals.accept("closing_bonds", statement.closing().bonds());
        totals.accept("difference", statement.getDifference());
        totals.accept(
                statement.isFinal() ? "closing_outstanding" : "provisional_outstanding",
                statement.closing().getTotal());
        return statement;
    }

    SupplyStatement writeJson(StatementReader reader, Writer writer) throws IOException {
        try (JsonGenerator json = Json.getMapper().createGenerator(writer).useDefaultPrettyPrinter()) {
            json.writeStartObject();
            json.writeArrayFieldStart("supply_changes");
            SupplyStatement statement = reader.readChanges(change -> {
                try {
                    json.writeObject(ChangeView.of(parameters, change));
                } catch (IOException exception) {
                    throw new UncheckedIOException(exception);
                }
            });
            json.writeEndArray();
            JsonNode summary = Json.getMapper().valueToTree(createSummary(statement));
            for (Map.Entry<String, JsonNode> field : summary.properties()) {
                json.writeObjectField(field.getKey(), field.getValue());
            }
            json.writeEndObject();
            json.writeRaw('\n');
            return statement;
        }
    }

    private void writeTotal(Writer writer, String type, Object amount, long total, long height) {
        BankFile.writeRow(
                writer, type, amount, total, height, ChangeView.formatBatchTime(parameters, height), "", "", "", "");
    }
}
