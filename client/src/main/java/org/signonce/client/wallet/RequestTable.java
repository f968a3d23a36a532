package org.signonce.client.wallet;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.InvisibleCharacters;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;

/** What a wallet has signed for each funding that its caller may repeat. */
final class RequestTable implements Encodable {
    private static final String KEY_PREFIX = "requestId=";
    private static final String LITERAL_KEY_PREFIX = "literal requestId=";
    private static final String AMOUNT_KEY_PREFIX = "amount=";
    private static final int MAX_REQUEST_ID_LENGTH = 64;
    private static final int MAX_KEY_BYTES = 256;
    private static final int MAX_ANSWERED_COUNT = 256;
    private static final int MAX_COUNT = 100_000;

    private final SequencedMap<String, Request> requestsByKey = new LinkedHashMap<>();

    /**
     * A funding that may be repeated.
     *
     * @param isAnswered whether a call has had a final result
     * @param movedLockIds the locks into which maintenance has moved the coins of a funding without a request ID
     */
    record Request(SignedOperation funding, boolean isAnswered, List<Hash> movedLockIds) {
        /** Returns the locks that hold or held the funding's coins. */
        List<Hash> listLockIds(NetworkId networkId) {
            Stream<Hash> fundedIds = funding.getFundedLocks(networkId).stream().map(lock -> lock.computeId(networkId));
            return Stream.concat(fundedIds, movedLockIds.stream()).toList();
        }
    }

    /**
     * Version 0.3.0 stored every unpaired surrogate as '?', and its requests keep that key. A new ID with '?' has another prefix,
     * so that it collides with no such ID.
     */
    static String createKey(String requestId, Predicate<String> isStored) {
        Arguments.requireInRange("requestId length", requestId.length(), 1, MAX_REQUEST_ID_LENGTH);
        String key = KEY_PREFIX + new String(requestId.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
        if (!key.contains("?") || isStored.test(key)) {
            return key;
        }
        if (!key.equals(KEY_PREFIX + requestId)) {
            throw new IllegalArgumentException(
                    "requestId must be valid Unicode, but has an unpaired surrogate, as after a cut inside a character");
        }
        return LITERAL_KEY_PREFIX + requestId;
    }

    /** Returns the key that {@code requestId} has unless version 0.3.0 has stored it. It validates nothing. */
    static String createLiteralKey(String requestId) {
        String validId = new String(requestId.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
        return (validId.contains("?") ? LITERAL_KEY_PREFIX : KEY_PREFIX) + validId;
    }

    /** Returns the TypeScript SDK's key of the same request ID, which marks U+FFFD instead of '?'. Returns null for any other {@code key}. */
    static @Nullable String findSharedKey(String key) {
        boolean isLiteral = key.startsWith(LITERAL_KEY_PREFIX);
        if (!isLiteral && (!key.startsWith(KEY_PREFIX) || key.contains("?"))) {
            return null;
        }
        String requestId = key.substring((isLiteral ? LITERAL_KEY_PREFIX : KEY_PREFIX).length());
        return (requestId.contains("\uFFFD") ? LITERAL_KEY_PREFIX : KEY_PREFIX) + requestId;
    }

    /** Applies to new requests only, so that a stored ID can always be repeated. */
    static void requireVisibleId(String key) {
        for (String prefix : List.of(KEY_PREFIX, LITERAL_KEY_PREFIX)) {
            if (key.startsWith(prefix)) {
                InvisibleCharacters.describeFirst(key.substring(prefix.length()))
                        .ifPresent(defect -> {
                            throw new IllegalArgumentException("requestId " + defect);
                        });
            }
        }
    }

    /** Returns the key of a funding without a request ID. */
    static String createAmountKey(long amount) {
        return AMOUNT_KEY_PREFIX + amount;
    }

    static WalletException createReuseError(String key) {
        return new WalletException(WalletException.Code.PAYMENT_ID_REUSED, key + " was used with other arguments");
    }

    @Nullable
    Request findRequest(String key) {
        return requestsByKey.get(key);
    }

    /** Returns the key of the request with an ID that has signed {@code funding}. */
    Optional<String> findKey(SignedOperation funding) {
        return requestsByKey.reversed().entrySet().stream()
                .filter(entry -> entry.getValue().funding().id().equals(funding.id()))
                .map(Map.Entry::getKey)
                .filter(key -> !key.startsWith(AMOUNT_KEY_PREFIX))
                .findFirst();
    }

    void addRequest(String key, Request request) {
        requestsByKey.putLast(key, request);
        if (requestsByKey.size() > MAX_COUNT) {
            requestsByKey.pollFirstEntry();
        }
    }

    /** Evicts only answered requests, so that a call with an unknown outcome can be repeated at any later time. */
    void markAnswered(String key) {
        Request request = requestsByKey.get(key);
        if (request != null) {
            addRequest(key, new Request(request.funding(), true, request.movedLockIds()));
        }
        requestsByKey.reversed().entrySet().stream()
                .filter(entry -> entry.getValue().isAnswered())
                .skip(MAX_ANSWERED_COUNT)
                .map(Map.Entry::getKey)
                .toList()
                .forEach(requestsByKey::remove);
    }

    void removeRequest(String key) {
        requestsByKey.remove(key);
    }

    /** Forgets the fundings without a request ID that meet {@code condition}, so that an equal call is a new funding. */
    void removeAmountRequests(Predicate<Request> condition) {
        requestsByKey
                .entrySet()
                .removeIf(entry -> entry.getKey().startsWith(AMOUNT_KEY_PREFIX) && condition.test(entry.getValue()));
    }

    void updateAmountRequests(UnaryOperator<Request> update) {
        requestsByKey.replaceAll((key, request) -> key.startsWith(AMOUNT_KEY_PREFIX) ? update.apply(request) : request);
    }

    void restore(ByteReader reader, int version) {
        for (int count = reader.readBoundedInt("request count", MAX_COUNT); count > 0; count--) {
            String key = reader.readString("request key", MAX_KEY_BYTES);
            // Version 0.3.0 also stored transfers without a request ID. They complete as open spends.
            var _ = reader.readOptional(Spend::readFrom);
            SignedOperation funding = reader.readOptional(SignedOperation::readFrom);
            boolean isAnswered = reader.readBoolean();
            List<Hash> movedLockIds =
                    version >= 5 ? reader.readList("moved lock count", Integer.MAX_VALUE, Hash::readFrom) : List.of();
            if (funding != null) {
                addRequest(key, new Request(funding, isAnswered, movedLockIds));
            }
        }
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(requestsByKey.size());
        requestsByKey.forEach((key, request) -> writer.writeString(key)
                .writeOptional(null)
                .writeOptional(request.funding())
                .writeBoolean(request.isAnswered())
                .writeList(request.movedLockIds()));
    }
}
