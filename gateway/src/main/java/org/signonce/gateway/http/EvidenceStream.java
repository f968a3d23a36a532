package org.signonce.gateway.http;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.signonce.client.watchtower.WatchtowerClient;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.RefusalCode;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.Environment;
import org.signonce.runtime.directory.NetworkDirectory;

/**
 * Serves verified evidence as server-sent events. All subscribers share one subscription to the watchtowers, which
 * starts with the first of them, and each reads the retained events at its own pace.
 */
final class EvidenceStream {
    private static final int MAX_RECENT_EVENTS = 4096;

    /** The first event against each of this many operators is retained however old it is. */
    private static final int MAX_CONVICTIONS = 1024;

    private static final int MAX_SUBSCRIBERS = 4096;
    private static final int MAX_SUBSCRIBERS_PER_MERCHANT = 16;
    private static final int EVENTS_PER_CHUNK = 16;
    private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(15);
    private static final Duration REVOCATION_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final String KEEP_ALIVE_COMMENT = ": keep-alive\n\n";

    private final Environment environment;
    private final NetworkDirectory directory;
    private final TokenAuthority tokens;
    private final MerchantLimiter limiter = new MerchantLimiter(MAX_SUBSCRIBERS, MAX_SUBSCRIBERS_PER_MERCHANT);
    private final NavigableMap<Long, String> eventsBySequence = new TreeMap<>();
    private final ArrayDeque<Long> recentSequences = new ArrayDeque<>();
    private final Set<PublicKey> convicted = new HashSet<>();
    private final Set<Subscriber> subscribers = new LinkedHashSet<>();

    /** Differs between processes, so an event ID from another gateway reads from the start and never skips an event. */
    private final String eventIdPrefix;

    private long lastSequence;
    private boolean isSubscribed;

    private record EvidenceView(
            PublicKey operator, PublicKey owner, Hash firstSpendId, Hash secondSpendId, String evidence) {}

    EvidenceStream(Environment environment, NetworkDirectory directory, TokenAuthority tokens) {
        this.tokens = tokens;
        this.environment = environment;
        this.directory = directory;
        eventIdPrefix = HexFormat.of().toHexDigits(environment.getRandom().nextLong()) + "-";
    }

    Consumer<Exchange> prepareSubscription(ApiRequest request) {
        String lastEventId = request.head().headers().get("Last-Event-ID", "");
        long startSequence = lastEventId.matches(eventIdPrefix + "[0-9]{1,18}")
                ? Long.parseLong(lastEventId.substring(eventIdPrefix.length()))
                : 0;
        return limiter.limitAction(request.credential().merchant(), exchange -> {
            if (!isSubscribed) {
                isSubscribed = true;
                new WatchtowerClient(environment, directory).subscribeToEvidence(this::publishEvidence);
                sendKeepAlives();
            }
            var subscriber = new Subscriber(exchange, startSequence);
            subscribers.add(subscriber);
            exchange.addEndListener(() -> subscribers.remove(subscriber));
            exchange.startStream("text/event-stream");
            subscriber.sendEvents();
            watchCredential(subscriber, request.credential());
        });
    }

    private void publishEvidence(Evidence evidence) {
        var view = new EvidenceView(
                evidence.operator(),
                evidence.firstSpend().owner(),
                evidence.firstSpend().id(),
                evidence.getSecondId(),
                HexFormat.of().formatHex(evidence.encode()));
        String data = new String(Exchange.encodeJson(view), StandardCharsets.UTF_8);
        lastSequence++;
        eventsBySequence.put(
                lastSequence, "id: " + eventIdPrefix + lastSequence + "\nevent: evidence\ndata: " + data + "\n\n");
        if (convicted.size() >= MAX_CONVICTIONS || !convicted.add(evidence.operator())) {
            recentSequences.add(lastSequence);
        }
        if (recentSequences.size() > MAX_RECENT_EVENTS) {
            eventsBySequence.remove(recentSequences.removeFirst());
        }
        List.copyOf(subscribers).forEach(Subscriber::sendEvents);
    }

    private void watchCredential(Subscriber subscriber, GatewayCredential credential) {
        if (!subscribers.contains(subscriber)) {
            return;
        }
        if (tokens.verify(credential)) {
            environment.schedule(REVOCATION_CHECK_INTERVAL, () -> watchCredential(subscriber, credential));
        } else {
            subscriber.exchange.sendError(ApiError.ofRefusal(RefusalCode.UNAUTHENTICATED));
        }
    }

    private void sendKeepAlives() {
        List.copyOf(subscribers).forEach(subscriber -> subscriber.sendIfIdle(KEEP_ALIVE_COMMENT));
        environment.schedule(KEEP_ALIVE_INTERVAL, this::sendKeepAlives);
    }

    private final class Subscriber {
        private final Exchange exchange;
        private long sentSequence;
        private boolean isWriting;

        Subscriber(Exchange exchange, long sentSequence) {
            this.exchange = exchange;
            this.sentSequence = sentSequence;
        }

        void sendEvents() {
            if (isWriting) {
                return;
            }
            StringBuilder chunk = new StringBuilder();
            for (int count = 0; count < EVENTS_PER_CHUNK; count++) {
                Map.Entry<Long, String> event = eventsBySequence.higherEntry(sentSequence);
                if (event == null) {
                    break;
                }
                sentSequence = event.getKey();
                chunk.append(event.getValue());
            }
            sendIfIdle(chunk.toString());
        }

        void sendIfIdle(String text) {
            if (!isWriting && !text.isEmpty()) {
                isWriting = true;
                exchange.sendChunk(text.getBytes(StandardCharsets.UTF_8), () -> {
                    isWriting = false;
                    sendEvents();
                });
            }
        }
    }
}
