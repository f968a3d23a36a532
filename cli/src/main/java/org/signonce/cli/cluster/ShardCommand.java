package org.signonce.cli.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongPredicate;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cli.common.TextTable;
import org.signonce.cluster.Deployment;
import org.signonce.cluster.admin.OperatorAdmin;
import org.signonce.guarantor.control.admin.OperationStatus;
import org.signonce.guarantor.control.admin.OperatorStatus;
import org.signonce.protocol.KeyRange;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

/** {@code signonce shard}. */
@Command(
        name = "shard",
        description =
                "Inspect and reconfigure an operator's shards while they sign. Each command is safe to interrupt.")
public final class ShardCommand {
    static final class KeyConverter implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            if (!text.matches("[0-9a-fA-F]{1,14}")) {
                throw new TypeConversionException("a key is 1 to 14 hexadecimal digits, got '%s'".formatted(text));
            }
            return Long.parseLong(text, 16);
        }
    }

    private interface Resize {
        OperationStatus run(OperatorAdmin admin) throws InterruptedException;
    }

    static final class ShardParameter {
        @Parameters(
                paramLabel = "SHARD",
                converter = KeyConverter.class,
                description = "Any key of the shard in hexadecimal, such as START in 'shard list'.")
        long key;
    }

    @Command(name = "list", description = "List the shards, their members and their load.")
    void listShards(@Mixin OperatorOptions options) throws IOException, InterruptedException {
        try (OperatorAdmin admin = options.connect()) {
            OperatorStatus status = admin.describeOperator();
            var table = new TextTable("START", "EPOCH", "STATE", "LOCKS", "VOTES/S", "MEMBERS (PRIMARY FIRST)");
            for (OperatorStatus.Shard shard : status.shards()) {
                table.addRow(
                        Long.toHexString(shard.range().start()),
                        shard.epoch(),
                        shard.state().name().toLowerCase(Locale.ROOT),
                        shard.locks(),
                        shard.votesPerSecond(),
                        String.join(" ", shard.members()));
            }
            options.output.printResult(status, table.toString());
        }
    }

    @Command(name = "split", description = "Split a shard in two; the upper half gets another primary.")
    void splitShard(
            @Mixin OperatorOptions options,
            @Mixin ShardParameter shard,
            @Option(
                            names = "--at",
                            paramLabel = "KEY",
                            converter = KeyConverter.class,
                            description = "First key of the upper half. Default: the middle.")
                    long splitKey)
            throws IOException, InterruptedException {
        resizeShard(
                options,
                "split",
                shard.key,
                splitKey,
                admin -> admin.splitShard(shard.key, splitKey),
                sizeChange -> sizeChange < 0);
    }

    @Command(name = "merge", description = "Merge a shard with the next one.")
    void mergeShards(@Mixin OperatorOptions options, @Mixin ShardParameter shard)
            throws IOException, InterruptedException {
        resizeShard(
                options, "merge", shard.key, 0, admin -> admin.mergeShards(shard.key), sizeChange -> sizeChange > 0);
    }

    @Command(name = "move", description = "Move a shard to other nodes.")
    void moveShard(
            @Mixin OperatorOptions options,
            @Mixin ShardParameter shard,
            @Option(
                            names = "--to",
                            paramLabel = "NODE",
                            split = ",",
                            required = true,
                            description = "New members, the primary first. Current members complete a short list.")
                    List<String> nodeIds)
            throws IOException, InterruptedException {
        try (OperatorAdmin admin = options.connect()) {
            printOperation(options, admin.moveShard(shard.key, nodeIds));
        }
    }

    @Command(
            name = "reopen",
            description = {
                "Reopen a closed shard whose records are lost for good.",
                "This operator then never again votes for the shard's existing locks, only for new ones.",
                "After a total loss, it first removes and revokes the nodes that the recovery omits."
            })
    void reopenShard(
            @Mixin OperatorOptions options,
            @Mixin ShardParameter shard,
            @Option(
                            names = "--members-are-stopped",
                            description =
                                    "Required if no member is reachable, or if a node is absent after a total loss: confirms that none of them still runs.")
                    boolean membersAreStopped)
            throws IOException, InterruptedException {
        try (OperatorAdmin admin = options.connect()) {
            List<String> omittedNodes = admin.listNodesOmittedByRecovery(shard.key, membersAreStopped);
            if (!omittedNodes.isEmpty()) {
                var _ = options.lockDeployment();
                options.output.printProgress(
                        "Removing and revoking %s, which the recovered shard map omits".formatted(omittedNodes));
                new NodeProvisioner(options, admin).removeNodes(omittedNodes);
            }
            printOperation(options, admin.reopenShard(shard.key, membersAreStopped));
        }
    }

    /** A second split or merge would change another boundary, so a resumed command first compares the shard's size. */
    private static void resizeShard(
            OperatorOptions options, String kind, long key, long splitKey, Resize resize, LongPredicate isCompleted)
            throws IOException, InterruptedException {
        List<?> arguments =
                List.of(kind, options.getOperatorName(Deployment.load(options.getDirectory())), key, splitKey);
        try (OperatorAdmin admin = options.connect()) {
            RetryRecord.runOnce(options.getDirectory(), arguments, options.output, retry -> {
                KeyRange range = admin.waitUntilIdle(key).range();
                long size = range.end() - range.start();
                if (isCompleted.test(size - retry.storeIfAbsent("size", Long.class, size))) {
                    options.output.printResult(
                            Map.of("kind", kind, "range", range, "resumed", true),
                            "The earlier %s has completed; the shard is now %s".formatted(kind, range));
                } else {
                    printOperation(options, resize.run(admin));
                }
            });
        }
    }

    private static void printOperation(OperatorOptions options, OperationStatus operation) {
        options.output.printResult(
                operation,
                "Completed the %s of %s: %d locks copied, signing paused for %d ms"
                        .formatted(
                                operation.kind(), operation.range(), operation.copiedLocks(), operation.pauseMillis()));
    }
}
