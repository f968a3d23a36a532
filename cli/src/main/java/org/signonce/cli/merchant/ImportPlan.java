package org.signonce.cli.merchant;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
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

        final int firstRowIndex;
        final Map<Long, RegistryFile.Row> terminalRows = new LinkedHashMap<>();

        @Nullable
        String reference;

        private @Nullable String name;
        private @Nullable OptionalLong maxAmount;
        private @Nullable Boolean isRevoked;
        private boolean replacesKey;

        MerchantRows(@Nullable PublicKey account, int firstRowIndex) {
            this.firstRowIndex = firstRowIndex;
            this.account = account;
        }

        /** Returns the item of the merchant, which completes {@code change}, and then those of its terminals. */
        List<ImportRequests.Item> listItems(PublicKey merchant, RegistryChange change) {
            if (reference != null) {
                change.setReference(reference);
            }
            List<ImportRequests.Item> items = new ArrayList<>();
            items.add(new ImportRequests.Item(
                    firstRowIndex,
                    /* isTerminal= */ false,
                    replacesKey || Boolean.TRUE.equals(isRevoked),
                    setFields(change, name, maxAmount, isRevoked, replacesKey)));
            terminalRows.forEach((terminalId, row) -> items.add(new ImportRequests.Item(
                    row.index(),
                    /* isTerminal= */ true,
                    row.isRevocation(),
                    setFields(
                            RegistryChange.ofTerminal(merchant, terminalId),
                            row.terminalName(),
                            null,
                            row.isRevoked(),
                            row.replacesKey()))));
            return items;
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
        Set<String> existingReferences = existing.stream()
                .map(RegistryEntry::reference)
                .filter(Objects::nonNull)
                .collect(Collectors.toSet());
        List<RegistryFile.Row> fileRows = resolveEncodings(file.rows(), existingReferences);
        Map<String, Set<PublicKey>> accountsByReference = new HashMap<>();
        BiConsumer<@Nullable String, @Nullable PublicKey> addAccount = (reference, account) -> {
            if (reference != null && account != null) {
                accountsByReference
                        .computeIfAbsent(reference, _ -> new TreeSet<>())
                        .add(account);
            }
        };
        existing.forEach(entry -> addAccount.accept(entry.reference(), entry.merchant()));
        fileRows.forEach(row -> addAccount.accept(row.reference(), row.merchant()));
        Map<String, String> referencesByAppearance = new HashMap<>();
        existingReferences.forEach(reference -> referencesByAppearance.put(foldAppearance(reference), reference));
        Set<PublicKey> revokedAccounts = existing.stream()
                .filter(entry -> RegistryFile.isRevokedStatus(entry.status()))
                .map(RegistryEntry::merchant)
                .collect(Collectors.toSet());
        Map<Object, MerchantRows> merchantsByIdentity = new LinkedHashMap<>();
        for (RegistryFile.Row row : fileRows) {
            try {
                PublicKey account = findAccount(row, accountsByReference.getOrDefault(row.reference(), Set.of()));
                String reference = row.reference();
                if (reference != null && !existingReferences.contains(reference)) {
                    requireDistinctAppearance(reference, referencesByAppearance);
                }
                if (account == null) {
                    requireCreatable(row, canGenerateKeys);
                }
                if (row.isRevocation() || (row.isRevoked() != null && revokedAccounts.contains(account))) {
                    requireUnambiguousHolder(file, row);
                }
                merchantsByIdentity
                        .computeIfAbsent(
                                Objects.<Object>requireNonNullElse(account, row.reference()),
                                _ -> new MerchantRows(account, row.index()))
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

    /** A reference whose accents are only encoded differently names the existing merchant, if there is exactly one. */
    private static List<RegistryFile.Row> resolveEncodings(
            List<RegistryFile.Row> rows, Set<String> existingReferences) {
        Map<String, List<String>> referencesByNormalForm = existingReferences.stream()
                .collect(Collectors.groupingBy(reference -> Normalizer.normalize(reference, Normalizer.Form.NFC)));
        return rows.stream()
                .map(row -> {
                    String reference = row.reference();
                    List<String> matches = reference == null
                            ? List.of()
                            : referencesByNormalForm.getOrDefault(
                                    Normalizer.normalize(reference, Normalizer.Form.NFC), List.of());
                    return matches.size() == 1 ? row.withReference(matches.getFirst()) : row;
                })
                .toList();
    }

    private static void requireUnambiguousHolder(RegistryFile file, RegistryFile.Row row) {
        file.findPossibleTerminalColumn(row).ifPresent(heading -> {
            throw new IllegalArgumentException(
                    "it would change the status or key of the whole merchant, but has a value in the unknown column '%s'; if that names a terminal, rename it to terminal_id, and otherwise remove it or add an empty column terminal_id"
                            .formatted(heading));
        });
    }

    /** Adds the new {@code reference} to {@code referencesByAppearance}. */
    private static void requireDistinctAppearance(String reference, Map<String, String> referencesByAppearance) {
        String other = referencesByAppearance.putIfAbsent(foldAppearance(reference), reference);
        if (other != null && !other.equals(reference)) {
            throw new IllegalArgumentException(
                    "reference '%s' looks like '%s', but has other characters; copy the reference exactly, or choose a different one"
                            .formatted(escapeNonAscii(reference), escapeNonAscii(other)));
        }
    }

    /** Maps the forms that keyboards, editors and file systems exchange for one another to one text. */
    private static String foldAppearance(String reference) {
        return Normalizer.normalize(reference, Normalizer.Form.NFKC)
                .replaceAll("\\p{Zs}+", " ")
                .replaceAll("[\\p{Pd}\\x{2212}]", "-")
                .replaceAll("[\\x{2018}\\x{2019}\\x{2BC}]", "'")
                .replaceAll("[\\x{201C}\\x{201D}]", "\"");
    }

    private static String escapeNonAscii(String text) {
        return text.codePoints()
                .mapToObj(point -> point < 0x80 ? Character.toString(point) : "<U+%04X>".formatted(point))
                .collect(Collectors.joining());
    }

    /** A mistyped reference must not turn a revocation into a new merchant. */
    private static void requireCreatable(RegistryFile.Row row, boolean canGenerateKeys) {
        String problem = "no merchant has reference '%s'".formatted(row.reference());
        if (row.isRevocation()) {
            throw new IllegalArgumentException(problem + ", so there is nothing to revoke");
        }
        if (!canGenerateKeys) {
            throw new IllegalArgumentException(
                    problem + "; to create it, pass --key-directory, or give its key in the column 'merchant'");
        }
    }
}
