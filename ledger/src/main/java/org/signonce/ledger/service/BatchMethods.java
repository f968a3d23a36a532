package org.signonce.ledger.service;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.signonce.ledger.state.hold.Holds;
import org.signonce.ledger.store.SnapshotParts;
import org.signonce.protocol.api.ledger.LedgerMethods;
import org.signonce.protocol.api.ledger.PartitionSummary;
import org.signonce.protocol.api.ledger.SealedBatch;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.Backoff;
import org.signonce.runtime.Environment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.rpc.EncodedRequest;
import org.signonce.runtime.rpc.Endpoint;
import org.signonce.runtime.rpc.Network;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The calls between primaries that end a batch. Each is idempotent, and answers only from committed state. */
final class BatchMethods {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
    private static final Logger LOGGER = LoggerFactory.getLogger(BatchMethods.class);

    /** @param pageCounts the pages of credits that each partition has for the callee */
    record Finish(long height, List<Integer> pageCounts) {}

    record Seal(long height, List<PartitionSummary> summaries) {}

    record CreditPageRequest(long height, int target, int pageIndex) {}

    record ExtensionQuery(long height, List<PublicKey> payees) {}

    private static final Codec<List<PublicKey>> PAYEES =
            Codec.of(PublicKey::readFrom).toListCodec("payee count", Holds.EXPIRIES_PER_STEP);

    private static final Codec<List<Integer>> COUNTS = new Codec<Integer>(
                    (writer, count) -> writer.writeVarint(count), SnapshotParts::readInt)
            .toListCodec("partition count", SealedBatch.MAX_PARTITIONS);

    /** Takes a height, and returns the pages of credits that the callee has for each partition. */
    static final Method<Long, List<Integer>> CLOSE =
            new Method<>(380, "ledger.close_batch", Access.SAME_ORGANIZATION, LedgerMethods.NUMBER_CODEC, COUNTS);

    static final Method<CreditPageRequest, byte[]> GET_CREDITS = new Method<>(
            381,
            "ledger.get_credits",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, request) -> writer.writeVarint(request.height())
                            .writeVarint(request.target())
                            .writeVarint(request.pageIndex()),
                    reader -> new CreditPageRequest(
                            reader.readVarint(), SnapshotParts.readInt(reader), SnapshotParts.readInt(reader))),
            new Codec<>(ByteWriter::writeBytes, reader -> reader.readBytes("credits", Network.MAX_MESSAGE_BYTES)));

    static final Method<Finish, PartitionSummary> FINISH = new Method<>(
            382,
            "ledger.finish_batch",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, finish) -> COUNTS.write(writer.writeVarint(finish.height()), finish.pageCounts()),
                    reader -> new Finish(reader.readVarint(), COUNTS.read(reader))),
            Codec.of(PartitionSummary::readFrom));

    static final Method<Seal, Empty> SEAL = new Method<>(
            383,
            "ledger.seal_batch",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, seal) -> writer.writeVarint(seal.height()).writeList(seal.summaries()),
                    reader -> new Seal(reader.readVarint(), SealedBatch.readSummaries(reader))),
            Empty.CODEC);

    /** Takes the first batch of rules version 2. With 0 it changes nothing, and only shows that the callee knows them. */
    static final Method<Long, Empty> SCHEDULE_RULES_2 = new Method<>(
            384, "ledger.schedule_rules", Access.SAME_ORGANIZATION, LedgerMethods.NUMBER_CODEC, Empty.CODEC);

    /** The same for rules version 3. */
    static final Method<Long, Empty> SCHEDULE_RULES_3 = new Method<>(
            387, "ledger.schedule_rules_3", Access.SAME_ORGANIZATION, LedgerMethods.NUMBER_CODEC, Empty.CODEC);

    /** The same for rules version 5. A mirror answers it too, and changes nothing. */
    static final Method<Long, Empty> SCHEDULE_RULES_5 = new Method<>(
            365, "ledger.schedule_rules_5", Access.SAME_ORGANIZATION, LedgerMethods.NUMBER_CODEC, Empty.CODEC);

    /** The same for rules version 6. */
    static final Method<Long, Empty> SCHEDULE_RULES_6 = new Method<>(
            760, "ledger.schedule_rules_6", Access.SAME_ORGANIZATION, LedgerMethods.NUMBER_CODEC, Empty.CODEC);

    /** Partition 0 returns those of the payees whose holds outlast the batch, once it has closed that. Used from rules version 6 on. */
    static final Method<ExtensionQuery, List<PublicKey>> GET_EXTENDED_PAYEES = new Method<>(
            720,
            "ledger.get_extended_payees",
            Access.SAME_ORGANIZATION,
            new Codec<>(
                    (writer, query) -> PAYEES.write(writer.writeVarint(query.height()), query.payees()),
                    reader -> new ExtensionQuery(reader.readVarint(), PAYEES.read(reader))),
            PAYEES);

    private BatchMethods() {}

    /** Repeats a call without limit: a batch needs every partition, so the ledger stalls until all are back. */
    static <Q, R> void callUntilSuccess(
            Environment environment, Endpoint endpoint, Method<Q, R> method, Q request, Consumer<R> onSuccess) {
        Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(500), environment.getRandom());
        attemptCall(environment, endpoint, EncodedRequest.of(method, request), backoff, 1, onSuccess);
    }

    private static <R> void attemptCall(
            Environment environment,
            Endpoint endpoint,
            EncodedRequest<R> request,
            Backoff backoff,
            long attempt,
            Consumer<R> onSuccess) {
        environment.getNetwork().call(endpoint, request, CALL_TIMEOUT, result -> {
            switch (result) {
                case CallResult.Success<R>(R value) -> onSuccess.accept(value);
                case CallResult.Failure<R> failure -> {
                    if (Long.bitCount(attempt) == 1 && attempt >= 8) {
                        LOGGER.warn(
                                "batch stalled: method={} endpoint={} attempt={} error={} {}",
                                request.method().name(),
                                endpoint,
                                attempt,
                                failure.code(),
                                failure.message());
                    }
                    environment.schedule(
                            backoff.nextDelay(),
                            () -> attemptCall(environment, endpoint, request, backoff, attempt + 1, onSuccess));
                }
            }
        });
    }
}
