package org.signonce.cli.merchant;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.signonce.client.api.RegistryChange;
import org.signonce.client.api.RegistryEntry;
import org.signonce.protocol.crypto.PublicKey;

/** The rows of a {@link RegistryFile}, grouped by merchant and checked against the merchants that exist. */
record ImportPlan(List<MerchantRows> merchants) {
    /** The rows of one merchant, and the values on which they agree. */
    static final class MerchantRows {
        /** Null for a new merchant whose key the import generates. */
        final @Nullable PublicKey account;

        final Map<Long, RegistryFile.Row> terminalRows = new LinkedHashMap<>();

        @Nullable
        String reference;

        private @Nullable String name;
        private @Nullable OptionalLong maxAmount;
        private @Nullable Boolean isRevoked;
        private boolean replacesKey;

        MerchantRows(@Nullable PublicKey account) {
            this.account = account;
        }

        RegistryChange completeChange(RegistryChange change) {
            if (reference != null) {
                change.setReference(reference);
            }
            return setFields(change, name, maxAmount, isRevoked, replacesKey);
        }

        List<RegistryChange> listTerminalChanges(PublicKey merchant) {
            return terminalRows.entrySet().stream()
                    .map(entry -> setFields(
                            RegistryChange.ofTerminal(merchant, entry.getKey()),
                            entry.getValue().terminalName(),
                            null,
                            entry.getValue().isRevoked(),
                            entry.getValue().replacesKey()))
                    .toList();
        }

        private void addRow(RegistryFile.Row row) {
            reference = mergeValues("reference", reference, row.reference());
            name = mergeValues("name", name, row.name());
            maxAmount = mergeValues("max_amount", maxAmount, row.maxAmount());
            if (row.terminalId() == null) {
                isRevoked = mergeValues("status", isRevoked, row.isRevoked());
                replacesKey |= row.replacesKey();
            } else if (terminalRows.put(row.terminalId(), row) != null) {
                throw new IllegalArgumentException(
                        "an earlier row of this merchant has terminal_id " + row.terminalId());
            }
        }

        private static <T> @Nullable T mergeValues(String column, @Nullable T earlier, @Nullable T value) {
            if (earlier != null && value != null && !earlier.equals(value)) {
                throw new IllegalArgumentException("an earlier row of this merchant has another " + column);
            }
            return earlier != null ? earlier : value;
        }
    }

    /** {@code canGenerateKeys} permits references that no merchant has yet. */
    static ImportPlan create(RegistryFile file, List<RegistryEntry> existing, boolean canGenerateKeys) {
        Map<String, Set<PublicKey>> accountsByReference = new HashMap<>();
        BiConsumer<@Nullable String, @Nullable PublicKey> addAccount = (reference, account) -> {
            if (reference != null && account != null) {
                accountsByReference
                        .computeIfAbsent(reference, _ -> new TreeSet<>())
                        .add(account);
            }
        };
        existing.forEach(entry -> addAccount.accept(entry.reference(), entry.merchant()));
        file.rows().forEach(row -> addAccount.accept(row.reference(), row.merchant()));
        Map<Object, MerchantRows> merchantsByIdentity = new LinkedHashMap<>();
        for (RegistryFile.Row row : file.rows()) {
            try {
                PublicKey account = findAccount(row, accountsByReference.getOrDefault(row.reference(), Set.of()));
                if (account == null) {
                    requireCreatable(row, canGenerateKeys);
                }
                merchantsByIdentity
                        .computeIfAbsent(
                                Objects.<Object>requireNonNullElse(account, row.reference()),
                                _ -> new MerchantRows(account))
                        .addRow(row);
            } catch (IllegalArgumentException exception) {
                throw file.table().createRowError(row.index(), String.valueOf(exception.getMessage()));
            }
        }
        return new ImportPlan(List.copyOf(merchantsByIdentity.values()));
    }

    static RegistryChange setFields(
            RegistryChange change,
            @Nullable String name,
            @Nullable OptionalLong maxAmount,
            @Nullable Boolean isRevoked,
            boolean replacesKey) {
        if (name != null) {
            change.setName(name);
        }
        if (maxAmount != null) {
            change.setMaxAmount(maxAmount.isPresent() ? maxAmount.getAsLong() : null);
        }
        if (isRevoked != null) {
            change.setRevoked(isRevoked);
        }
        return replacesKey ? change.replaceKey() : change;
    }

    private static @Nullable PublicKey findAccount(RegistryFile.Row row, Set<PublicKey> accountsOfReference) {
        if (accountsOfReference.size() > 1) {
            throw new IllegalArgumentException(
                    "reference '%s' would name several merchants: %s".formatted(row.reference(), accountsOfReference));
        }
        return accountsOfReference.stream().findFirst().orElse(row.merchant());
    }

    /** A mistyped reference must not turn a revocation into a new merchant. */
    private static void requireCreatable(RegistryFile.Row row, boolean canGenerateKeys) {
        String problem = "no merchant has reference '%s'".formatted(row.reference());
        if (row.replacesKey() || Boolean.TRUE.equals(row.isRevoked())) {
            throw new IllegalArgumentException(problem + ", so there is nothing to revoke");
        }
        if (!canGenerateKeys) {
            throw new IllegalArgumentException(
                    problem + "; to create it, pass --key-directory, or give its key in the column 'merchant'");
        }
    }
}
