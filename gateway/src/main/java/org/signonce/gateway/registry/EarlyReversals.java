package org.signonce.gateway.registry;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.signonce.client.ledger.LedgerClient;
import org.signonce.protocol.Spend;
import org.signonce.protocol.api.ledger.EarlyReversalPage;
import org.signonce.protocol.api.ledger.NetworkPolicy;
import org.signonce.protocol.api.ledger.PageRequest;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;

/**
 * The spends that were reversed before guarantors marked reversals, and so would still get votes. A gateway reads them once,
 * from the ledger or a peer, and stores the first 64 bits of each ID. Only a network that began under rules version 1 has any.
 */
public final class EarlyReversals {
    private static final int VERSION = 1;
    private static final Codec<List<Long>> CODEC = new Codec<>(
            (writer, prefixes) -> writer.writeByte(VERSION).writeList(prefixes, ByteWriter::writeLong), reader -> {
                reader.expectVersion("early reversals", VERSION);
                return reader.readList("spend count", reader.getRemaining() / Long.BYTES, ByteReader::readLong);
            });
    private static final Method<Empty, List<Long>> COPY =
            new Method<>(440, "gateway.copy_early_reversals", Access.SAME_ORGANIZATION, Empty.CODEC, CODEC);
    private static final int MAX_COPIED_SPENDS = Network.MAX_MESSAGE_BYTES / Long.BYTES - 16;
    private static final String SNAPSHOT_NAME = "early-reversals";
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Environment environment;
    private final LedgerClient ledger;
    private @Nullable LongSet idPrefixes;

    /** {@code ledger} must make one attempt per call. */
    public EarlyReversals(Environment environment, LedgerClient ledger) {
        this.environment = environment;
        this.ledger = ledger;
    }

    public void start(NetworkId networkId, List<Endpoint> peers) {
        environment.getNetwork().register(COPY, (_, _, responder) -> {
            if (idPrefixes == null || idPrefixes.size() > MAX_COPIED_SPENDS) {
                responder.fail(ErrorCode.UNAVAILABLE, "read the early reversals from the ledger");
            } else {
                responder.respond(List.copyOf(idPrefixes));
            }
        });
        environment
                .getStorage()
                .readSnapshot(SNAPSHOT_NAME)
                .ifPresent(bytes -> idPrefixes = new LongOpenHashSet(CODEC.decode(networkId, bytes)));
        for (Endpoint peer : peers) {
            this.<List<Long>>repeatCall(
                    callback -> environment.getNetwork().call(peer, COPY, Empty.INSTANCE, CALL_TIMEOUT, callback),
                    this::storePrefixes);
        }
        IntStream.range(0, ledger.getRouting().getPartitionCount()).forEach(this::readPolicy);
    }

    /** Until this returns true, the gateway must accept nothing. */
    public boolean isLoaded() {
        return idPrefixes != null;
    }

    public boolean containsSpend(Spend spend) {
        return idPrefixes != null && idPrefixes.contains(spend.id().word0());
    }

    private void readPolicy(int partition) {
        this.<NetworkPolicy>repeatCall(callback -> ledger.getPolicy(partition, callback), policy -> {
            if (policy.rulesHeight() == 1) {
                storePrefixes(List.of());
            } else if (partition == 0) {
                readPage(0, EarlyReversalPage.FIRST_REQUEST, new LongArrayList());
            }
        });
    }

    private void readPage(int partition, PageRequest request, LongArrayList collected) {
        this.<EarlyReversalPage>repeatCall(callback -> ledger.getEarlyReversals(partition, request, callback), page -> {
            page.spendIds().forEach(spendId -> collected.add(spendId.word0()));
            if (page.next() != null) {
                readPage(partition, page.next(), collected);
            } else if (partition + 1 < ledger.getRouting().getPartitionCount()) {
                readPage(partition + 1, EarlyReversalPage.FIRST_REQUEST, collected);
            } else {
                storePrefixes(collected);
            }
        });
    }

    /** Repeats {@code call} until it succeeds or another source has supplied the spends. */
    private <R> void repeatCall(Consumer<Consumer<CallResult<R>>> call, Consumer<R> onSuccess) {
        if (!isLoaded()) {
            call.accept(result -> {
                if (result instanceof CallResult.Success<R>(R value)) {
                    onSuccess.accept(value);
                } else {
                    environment.schedule(RETRY_DELAY, () -> repeatCall(call, onSuccess));
                }
            });
        }
    }

    private void storePrefixes(List<Long> prefixes) {
        if (!isLoaded()) {
            idPrefixes = new LongOpenHashSet(prefixes);
            environment.getStorage().writeSnapshot(SNAPSHOT_NAME, CODEC.encode(prefixes), () -> {});
        }
    }
}
