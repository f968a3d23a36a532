package org.signonce.guarantor.feed;

import java.time.Duration;
import java.util.List;
import org.signonce.guarantor.member.ReplicaSet;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.storage.CorruptDataException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a node's {@link ProgressTable} to the other nodes of its operator and stores it in a file of its own, so that the
 * next primary of a shard knows where to resume. Neither has to succeed.
 */
public final class ProgressExchange {
    public static final Method<List<FeedProgress>, Empty> SHARE_PROGRESS = new Method<>(
            118, "guarantor.share_feed_progress", Access.SAME_ORGANIZATION, FeedProgress.LIST_CODEC, Empty.CODEC);

    private static final Logger LOGGER = LoggerFactory.getLogger(ProgressExchange.class);
    private static final String SNAPSHOT_NAME = "feed-progress";
    private static final int FORMAT_VERSION = 1;
    private static final Duration SHARE_INTERVAL = Duration.ofSeconds(1);
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(5);

    private final Environment environment;
    private final NetworkId networkId;
    private final ReplicaSet replicas;
    private final ProgressTable table;

    ProgressExchange(Environment environment, NetworkId networkId, ReplicaSet replicas, ProgressTable table) {
        this.environment = environment;
        this.networkId = networkId;
        this.replicas = replicas;
        this.table = table;
    }

    void start() {
        loadTable();
        environment.getNetwork().register(SHARE_PROGRESS, (_, entries, responder) -> {
            entries.forEach(table::merge);
            responder.respond(Empty.INSTANCE);
        });
        shareTable();
        environment.schedule(SAVE_INTERVAL, this::saveTable);
    }

    private void loadTable() {
        try {
            environment
                    .getStorage()
                    .readSnapshot(SNAPSHOT_NAME)
                    .ifPresent(content -> new ByteReader(networkId, content)
                            .readFully(reader -> {
                                reader.expectVersion("feed progress", FORMAT_VERSION);
                                return FeedProgress.LIST_CODEC.read(reader);
                            })
                            .forEach(table::merge));
        } catch (CorruptDataException | DecodeException exception) {
            LOGGER.warn("ignored snapshot {}: {}", SNAPSHOT_NAME, exception.getMessage());
        }
    }

    private void shareTable() {
        List<FeedProgress> entries = table.list();
        if (!entries.isEmpty()) {
            EncodedRequest<Empty> request = EncodedRequest.of(SHARE_PROGRESS, entries);
            replicas.listPeers()
                    .forEach(peer -> environment.getNetwork().call(peer.endpoint(), request, SHARE_INTERVAL, _ -> {}));
        }
        environment.schedule(SHARE_INTERVAL, this::shareTable);
    }

    private void saveTable() {
        List<FeedProgress> entries = table.list();
        Runnable scheduleNext = () -> environment.schedule(SAVE_INTERVAL, this::saveTable);
        if (entries.isEmpty()) {
            scheduleNext.run();
            return;
        }
        ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
        FeedProgress.LIST_CODEC.write(writer, entries);
        environment.getStorage().writeSnapshot(SNAPSHOT_NAME, writer.toByteArray(), scheduleNext);
    }
}
