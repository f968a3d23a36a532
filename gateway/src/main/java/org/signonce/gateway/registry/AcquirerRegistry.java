package org.signonce.gateway.registry;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.signonce.gateway.table.TableEntry;
import org.signonce.gateway.table.VersionedTable;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;

/**
 * The merchants and terminals that the acquirer manages through its API, as entries of the replicated table. Each field is an
 * entry of its own, so a change of one field never undoes a concurrent change of another. Used on the event loop.
 *
 * <p>Every entry takes effect as soon as it is merged, so a payment reads only the {@link TokenAuthority} and the {@link
 * MerchantRegistry}.
 */
public final class AcquirerRegistry {
    /** The prefixes of the table's keys. {@link #formatHolder} gives the rest of the first six. */
    private static final String MERCHANT = "merchant/";

    private static final String TERMINAL = "terminal/";
    private static final String NAME = "name/";
    private static final String MAX_AMOUNT = "max-amount/";
    private static final String REVOKED = "revoked/";
    /** The entry's revision is the number of revoked keys, so a merge keeps the higher one. */
    private static final String KEY_VERSION = "key-version/";

    private static final String REVOKED_ACQUIRER_KEY = "revoked-acquirer-key/";
    /** Its value is the digest, and for a refused request also a line break and the refusal. */
    private static final String REQUEST = "request/";

    /** The entry's revision counts how often a merchant has lost the reference. */
    private static final String REMOVED_REFERENCE = "removed-reference/";

    /** Marks a digest and request ID whose revocations were applied before its decision. */
    private static final String EARLY_REVOCATION = "early-revocation/";

    /**
     * A change of a merchant or a terminal, which also creates it. A null field stays as it is.
     *
     * @param maxAmount empty removes the limit
     */
    public record Change(
            CredentialScope holder,
            @Nullable String reference,
            @Nullable String name,
            @Nullable OptionalLong maxAmount,
            @Nullable Boolean isRevoked,
            boolean replacesKey) {
        public boolean isRevocation() {
            return replacesKey || Boolean.TRUE.equals(isRevoked);
        }

        private Change omitReference() {
            return new Change(holder, null, name, maxAmount, isRevoked, replacesKey);
        }
    }

    /** The decision on a request ID. {@code refusal} is null if the request was applied. */
    public record RequestRecord(String digest, @Nullable String refusal) {}

    /** The state of a merchant or a terminal. An unset text is empty. */
    public record Holder(
            CredentialScope scope,
            String reference,
            String name,
            @Nullable Long maxAmount,
            boolean isRevoked,
            long keyVersion) {}

    private final VersionedTable table;
    private final TokenAuthority tokens;
    private final MerchantRegistry merchants;
    private final Consumer<List<CredentialScope>> revocationListener;
    private final Map<String, String> referencesByHolder = new HashMap<>();
    /** Release 0.5.0 let merchants share a reference. */
    private final Map<String, Integer> merchantCountsByReference = new HashMap<>();

    /** {@code revocationListener} must add its argument to the list of {@code tokens} before it returns. */
    public AcquirerRegistry(
            VersionedTable table,
            TokenAuthority tokens,
            MerchantRegistry merchants,
            Consumer<List<CredentialScope>> revocationListener) {
        this.table = table;
        this.tokens = tokens;
        this.merchants = merchants;
        this.revocationListener = revocationListener;
        table.addListener(this::enforceEntries);
    }

    public boolean containsHolder(CredentialScope holder) {
        return table.findValue(getHolderKey(holder)) != null;
    }

    public Holder getHolder(CredentialScope holder) {
        String suffix = formatHolder(holder);
        String maxAmount = getText(MAX_AMOUNT + suffix);
        return new Holder(
                holder,
                getText(getHolderKey(holder)),
                getText(NAME + suffix),
                maxAmount.isEmpty() ? null : Long.valueOf(maxAmount),
                Boolean.parseBoolean(getText(REVOKED + suffix)),
                tokens.getRevocationCount(holder));
    }

    /** Returns merchants in the order of their keys. {@code after} is empty, or the {@link #formatHolder} of a merchant. */
    public List<Holder> listMerchants(String after, int limit) {
        return listHolders(MERCHANT, "", after, limit);
    }

    /** Like {@link #listMerchants}, for the terminals of {@code merchant} or of all merchants. */
    public List<Holder> listTerminals(@Nullable PublicKey merchant, String after, int limit) {
        return listHolders(TERMINAL, merchant == null ? "" : merchant.toString(), after, limit);
    }

    public @Nullable RequestRecord findRequest(String requestId) {
        String value = table.findValue(REQUEST + requestId);
        if (value == null) {
            return null;
        }
        String[] parts = value.split("\n", 2);
        return new RequestRecord(parts[0], parts.length == 1 ? null : parts[1]);
    }

    /**
     * Applies {@code changes} of distinct holders together with the record of their request. A reference that another merchant has taken
     * since the request's decision stays with that merchant.
     */
    public void applyChanges(String requestId, String requestDigest, List<Change> changes) {
        List<Change> remaining = new ArrayList<>(changes);
        for (Change conflict; (conflict = findReferenceConflict(remaining)) != null; ) {
            remaining.set(remaining.indexOf(conflict), conflict.omitReference());
        }
        boolean areKeysReplaced = table.findValue(getEarlyRevocationKey(requestId, requestDigest)) != null;
        writeChanges(REQUEST + requestId, requestDigest, remaining, areKeysReplaced);
    }

    /** Applies only the revocations among {@code changes}, once, and leaves the request undecided. */
    public void applyRevocations(String requestId, String requestDigest, List<Change> changes) {
        String key = getEarlyRevocationKey(requestId, requestDigest);
        if (table.findValue(key) == null) {
            List<Change> revocations = changes.stream()
                    .filter(Change::isRevocation)
                    .map(change -> new Change(
                            change.holder(),
                            null,
                            null,
                            null,
                            Boolean.TRUE.equals(change.isRevoked()) ? Boolean.TRUE : null,
                            change.replacesKey()))
                    .toList();
            writeChanges(key, "", revocations, /* areKeysReplaced= */ false);
        }
    }

    /** Only a new reference is reserved, so writing the present one again could undo a concurrent move of it. */
    public List<Change> omitUnchangedReferences(List<Change> changes) {
        return changes.stream()
                .map(change -> getText(getHolderKey(change.holder())).equals(change.reference())
                        ? change.omitReference()
                        : change)
                .toList();
    }

    private static String getEarlyRevocationKey(String requestId, String requestDigest) {
        return EARLY_REVOCATION + requestDigest + "/" + requestId;
    }

    private void writeChanges(String recordKey, String recordValue, List<Change> changes, boolean areKeysReplaced) {
        Map<String, TableEntry> entries = new LinkedHashMap<>();
        BiConsumer<String, String> setValue = (key, value) -> entries.put(key, table.createEntry(key, value));
        setValue.accept(recordKey, recordValue);
        for (Change change : changes) {
            CredentialScope holder = change.holder();
            String suffix = formatHolder(holder);
            for (CredentialScope created : List.of(new CredentialScope(holder.merchant(), null), holder)) {
                // Revision 0 loses against any reference that another gateway sets meanwhile.
                entries.putIfAbsent(getHolderKey(created), new TableEntry(getHolderKey(created), 0, 0, ""));
            }
            if (change.reference() != null) {
                String oldReference = getText(getHolderKey(holder));
                if (!oldReference.isEmpty() && !oldReference.equals(change.reference())) {
                    setValue.accept(REMOVED_REFERENCE + oldReference, "");
                }
                setValue.accept(getHolderKey(holder), change.reference());
            }
            if (change.name() != null) {
                setValue.accept(NAME + suffix, change.name());
            }
            OptionalLong maxAmount = change.maxAmount();
            if (maxAmount != null) {
                setValue.accept(MAX_AMOUNT + suffix, maxAmount.isPresent() ? Long.toString(maxAmount.getAsLong()) : "");
            }
            if (change.isRevoked() != null) {
                setValue.accept(REVOKED + suffix, change.isRevoked().toString());
            }
            // A revoked holder's key stays invalid if the holder becomes active again.
            if ((change.replacesKey() && !areKeysReplaced)
                    || (Boolean.TRUE.equals(change.isRevoked())
                            && !getHolder(holder).isRevoked())) {
                String key = KEY_VERSION + suffix;
                entries.put(key, new TableEntry(key, tokens.getRevocationCount(holder) + 1, 0, ""));
            }
        }
        table.mergeEntries(entries.values());
    }

    public void recordRefusal(String requestId, String requestDigest, String refusal) {
        table.mergeEntries(List.of(table.createEntry(REQUEST + requestId, requestDigest + "\n" + refusal)));
    }

    /** Returns the reference that {@code change} gives its merchant, or null if it removes or keeps the present one. */
    public @Nullable String findNewReference(Change change) {
        String reference = change.reference();
        return reference == null || reference.isEmpty() || reference.equals(getText(getHolderKey(change.holder())))
                ? null
                : reference;
    }

    public long getRemovalCount(String reference) {
        TableEntry entry = table.findEntry(REMOVED_REFERENCE + reference);
        return entry == null ? 0 : entry.revision();
    }

    /** Returns whether a merchant has {@code reference} now. */
    public boolean containsReference(String reference) {
        return merchantCountsByReference.getOrDefault(reference, 0) > 0;
    }

    /** Returns the first of {@code changes} whose new reference would name two merchants after all of them, or null. */
    public @Nullable Change findReferenceConflict(List<Change> changes) {
        Map<String, Integer> countChanges = new HashMap<>();
        for (Change change : changes) {
            if (change.reference() != null) {
                countChanges.merge(getText(getHolderKey(change.holder())), -1, Integer::sum);
                countChanges.merge(change.reference(), 1, Integer::sum);
            }
        }
        for (Change change : changes) {
            String reference = findNewReference(change);
            if (reference != null
                    && merchantCountsByReference.getOrDefault(reference, 0) + countChanges.getOrDefault(reference, 0)
                            > 1) {
                return change;
            }
        }
        return null;
    }

    public void revokeAcquirerKey(String name) {
        table.mergeEntries(List.of(new TableEntry(REVOKED_ACQUIRER_KEY + name, 0, 0, "")));
    }

    /** Returns a text whose order is that of the merchants' keys, and then that of the terminal IDs. */
    public static String formatHolder(CredentialScope holder) {
        Long terminalId = holder.terminalId();
        return holder.merchant() + (terminalId == null ? "" : HexFormat.of().toHexDigits(terminalId));
    }

    private static CredentialScope parseHolder(String text) {
        int keyLength = 2 * Hash.BYTES;
        return new CredentialScope(
                new PublicKey(Hash.fromHex(text.substring(0, keyLength))),
                text.length() == keyLength ? null : HexFormat.fromHexDigitsToLong(text, keyLength, text.length()));
    }

    /** Its value is a merchant's reference. */
    private static String getHolderKey(CredentialScope holder) {
        return (holder.terminalId() == null ? MERCHANT : TERMINAL) + formatHolder(holder);
    }

    private List<Holder> listHolders(String kind, String holderPrefix, String after, int limit) {
        String start = after.startsWith(holderPrefix) ? after.substring(holderPrefix.length()) : "";
        return table.listKeys(kind + holderPrefix, start, limit).stream()
                .map(rest -> getHolder(parseHolder(holderPrefix + rest)))
                .toList();
    }

    private String getText(String key) {
        return Objects.requireNonNullElse(table.findValue(key), "");
    }

    private void indexReference(String holder, String reference) {
        String oldReference = referencesByHolder.put(holder, reference);
        if (oldReference != null) {
            merchantCountsByReference.computeIfPresent(oldReference, (_, count) -> count == 1 ? null : count - 1);
        }
        merchantCountsByReference.merge(reference, 1, Integer::sum);
    }

    private void enforceEntries(List<TableEntry> entries) {
        List<CredentialScope> revocations = new ArrayList<>();
        for (TableEntry entry : entries) {
            int suffixStart = entry.key().indexOf('/') + 1;
            String suffix = entry.key().substring(suffixStart);
            switch (entry.key().substring(0, suffixStart)) {
                case MERCHANT -> indexReference(suffix, entry.value());
                case REVOKED -> tokens.setDisabled(parseHolder(suffix), Boolean.parseBoolean(entry.value()));
                case KEY_VERSION ->
                    revocations.addAll(Collections.nCopies(Math.toIntExact(entry.revision()), parseHolder(suffix)));
                case MAX_AMOUNT ->
                    merchants.setMaxAmount(
                            parseHolder(suffix).merchant(),
                            entry.value().isEmpty() ? Long.MAX_VALUE : Long.parseLong(entry.value()));
                case REVOKED_ACQUIRER_KEY -> tokens.revokeAcquirerKey(suffix);
                default -> {}
            }
        }
        if (!revocations.isEmpty()) {
            revocationListener.accept(revocations);
        }
    }
}
