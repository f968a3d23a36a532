package org.signonce.cluster.node;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.signonce.cluster.FileReloader;
import org.signonce.cluster.StoredRevocations;
import org.signonce.cluster.TokenFiles;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.storage.IoQueue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's revoked API keys: all that it has ever read in its file or learned from another gateway of its acquirer. The data
 * directory keeps them, so an outdated file makes no key valid again. That directory may be new or old too,
 * so a starting gateway authenticates nobody until a peer has answered, and the others have answered, failed or taken too long.
 */
public final class KeyRevocationService {
    private static final Logger LOG = LoggerFactory.getLogger(KeyRevocationService.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
    private static final Duration FIRST_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration STARTUP_TIMEOUT = Duration.ofSeconds(2);
    private static final TokenAuthority.RevocationSource SOURCE = TokenAuthority.RevocationSource.LIST;
    private static final int PAGE_SIZE = 4096;
    private static final Domain DIGEST_DOMAIN = new Domain("gateway/revocations");

    private record Query(Hash knownDigest, long startIndex) {}

    private static final Method<Query, List<CredentialScope>> GET_KEY_REVOCATIONS = new Method<>(
            19,
            "node.get_key_revocations",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, query) -> writer.write(query.knownDigest()).writeVarint(query.startIndex()),
                    reader -> new Query(Hash.readFrom(reader), reader.readVarint())),
            new Codec<>(
                    ByteWriter::writeList,
                    reader -> reader.readList("revocation count", PAGE_SIZE, CredentialScope::readFrom)));

    private final Environment environment;
    private final NetworkId networkId;
    private final TokenAuthority authority;
    private final StoredRevocations store;
    private final IoQueue fileQueue;
    private final Set<Endpoint> awaitedPeers = new HashSet<>();
    private BiConsumer<Endpoint, Consumer<Boolean>> tableMerger = (_, callback) -> callback.accept(false);
    private boolean hasPeerAnswered;
    private List<CredentialScope> revocations = List.of();
    private Hash digest = Hash.ZERO;

    /** -1 while the data directory has no valid list. */
    private int storedCount = -1;

    KeyRevocationService(Environment environment, NetworkId networkId, TokenAuthority authority, Path dataDirectory) {
        this.environment = environment;
        this.networkId = networkId;
        this.authority = authority;
        store = new StoredRevocations(dataDirectory);
        fileQueue = environment.getStorage().createIoQueue();
    }

    public static List<Endpoint> listGateways(NetworkDirectory network, String acquirer) {
        return network.gatewayGroups().stream()
                .flatMap(group -> group.members().stream())
                .filter(gateway -> gateway.organization().equals(acquirer))
                .toList();
    }

    /** Reports the list of {@code gateway}, or an empty one if its digest is {@code knownDigest} or its release stores none. */
    public static void fetchRevocations(
            Environment environment,
            Endpoint gateway,
            Hash knownDigest,
            Consumer<CallResult<List<CredentialScope>>> callback) {
        fetchPages(environment, gateway, knownDigest, new ArrayList<>(), callback);
    }

    /**
     * Only this first read of {@code files} throws for an invalid list.
     *
     * @param tableMerger merges a peer's table of the acquirer, and passes whether it has succeeded
     */
    void start(TokenFiles files, List<Endpoint> peers, BiConsumer<Endpoint, Consumer<Boolean>> tableMerger) {
        this.tableMerger = tableMerger;
        List<CredentialScope> configured = files.readRevocations();
        Optional<List<CredentialScope>> stored = store.findList();
        storedCount = stored.map(List::size).orElse(-1);
        authority.setAwaitingRevocations(SOURCE, !peers.isEmpty());
        adoptRevocations(TokenFiles.mergeRevocations(stored.orElse(List.of()), configured));
        FileReloader.watchFile(environment, fileQueue, files::readRevocations, this::adoptRevocations);
        environment
                .getNetwork()
                .register(
                        GET_KEY_REVOCATIONS,
                        (_, query, responder) -> responder.respond(
                                query.knownDigest().equals(digest)
                                        ? List.of()
                                        : revocations.stream()
                                                .skip(query.startIndex())
                                                .limit(PAGE_SIZE)
                                                .toList()));
        awaitedPeers.addAll(peers);
        peers.forEach(this::pollPeer);
        environment.schedule(STARTUP_TIMEOUT, () -> peers.forEach(this::stopAwaitingPeer));
    }

    private static void fetchPages(
            Environment environment,
            Endpoint gateway,
            Hash knownDigest,
            List<CredentialScope> received,
            Consumer<CallResult<List<CredentialScope>>> callback) {
        environment
                .getNetwork()
                .call(gateway, GET_KEY_REVOCATIONS, new Query(knownDigest, received.size()), CALL_TIMEOUT, result -> {
                    if (result instanceof CallResult.Success<List<CredentialScope>>(List<CredentialScope> page)) {
                        received.addAll(page);
                        if (page.size() == PAGE_SIZE) {
                            fetchPages(environment, gateway, knownDigest, received, callback);
                            return;
                        }
                    }
                    callback.accept(result.map(_ -> received));
                });
    }

    /**
     * A peer's list also counts the keys that requests of the acquirer's API have replaced. It is adopted only after the table with the
     * records of those requests, or a repeated request would replace its key again.
     */
    private void pollPeer(Endpoint peer) {
        fetchRevocations(environment, peer, digest, result -> {
            if (!(result instanceof CallResult.Success<List<CredentialScope>>(List<CredentialScope> list))) {
                stopAwaitingPeer(peer);
                schedulePoll(peer);
            } else if (list.isEmpty()) {
                finishPoll(peer, list);
            } else {
                tableMerger.accept(peer, isMerged -> {
                    if (isMerged) {
                        finishPoll(peer, list);
                    } else {
                        schedulePoll(peer);
                    }
                });
            }
        });
    }

    private void finishPoll(Endpoint peer, List<CredentialScope> list) {
        if (!list.isEmpty() || storedCount < 0 || authority.isAwaitingRevocations(SOURCE)) {
            hasPeerAnswered = true;
            adoptRevocations(list);
        }
        stopAwaitingPeer(peer);
        schedulePoll(peer);
    }

    private void schedulePoll(Endpoint peer) {
        environment.schedule(
                authority.isAwaitingRevocations(SOURCE) ? FIRST_POLL_INTERVAL : POLL_INTERVAL, () -> pollPeer(peer));
    }

    private void stopAwaitingPeer(Endpoint peer) {
        awaitedPeers.remove(peer);
        if (authority.isAwaitingRevocations(SOURCE) && hasPeerAnswered && awaitedPeers.isEmpty()) {
            authority.setAwaitingRevocations(SOURCE, false);
            adoptRevocations(List.of());
        }
    }

    /** Adds what this gateway lacks of {@code list}. */
    void adoptRevocations(List<CredentialScope> list) {
        List<CredentialScope> merged = TokenFiles.mergeRevocations(revocations, list);
        if (merged.size() > revocations.size()) {
            revocations = merged;
            authority.setRevocations(merged);
            var writer = new ByteWriter();
            merged.stream()
                    .map(CredentialScope::encode)
                    .sorted(Arrays::compareUnsigned)
                    .forEach(writer::writeRaw);
            digest = networkId.hash(DIGEST_DOMAIN, writer);
        }
        if (storedCount < merged.size() && !authority.isAwaitingRevocations(SOURCE)) {
            storedCount = merged.size();
            fileQueue.submit(() -> tryStoreList(merged), isStored -> storedCount = isStored ? storedCount : -1);
        }
    }

    private boolean tryStoreList(List<CredentialScope> list) {
        try {
            store.writeList(list);
            return true;
        } catch (ConfigException exception) {
            LOG.warn("Cannot store the key revocations: {}", exception.getMessage());
            return false;
        }
    }
}
