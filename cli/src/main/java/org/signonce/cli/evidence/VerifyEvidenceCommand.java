package org.signonce.cli.evidence;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.Output;
import org.signonce.protocol.Evidence;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "verify", description = "Verify evidence offline. Exits with 5 if any entry is invalid.")
@SuppressWarnings("NullAway.Init") // picocli injects the required parameter.
final class VerifyEvidenceCommand implements Callable<Integer> {
    private record Verified(NetworkId networkId, List<EvidenceEntry> entries) {}

    @Mixin
    private final Output output = new Output();

    @Parameters(
            paramLabel = "FILE",
            description = "The output of 'evidence list -o json', or one hex evidence per line.")
    private Path file;

    @Option(
            names = "--network",
            paramLabel = "FILE",
            description = "The network.json to verify against; it also names the operators. Required for hex input.")
    private @Nullable Path networkFile;

    @Override
    public Integer call() throws IOException {
        String text = Files.readString(file).strip();
        JsonNode listing = text.startsWith("{") ? Json.parse(file.toString(), text, JsonNode.class) : null;
        NetworkDirectory network = networkFile == null ? null : NetworkDirectory.read(networkFile);
        NetworkId networkId = getNetworkId(network, listing);
        List<String> encodings = listing != null
                ? listing.findValuesAsText("evidence")
                : text.lines()
                        .map(String::strip)
                        .filter(line -> !line.isEmpty())
                        .toList();
        if (encodings.isEmpty()) {
            throw new IllegalArgumentException(file + " holds no evidence");
        }
        List<EvidenceEntry> entries = new ArrayList<>();
        for (String hex : encodings) {
            entries.add(EvidenceEntry.of(verifyEntry(networkId, hex, entries.size() + 1), network));
        }
        output.printResult(
                new Verified(networkId, entries),
                "%sValid: in network %s each operator above voted for both conflicting spends, or for a spend that its statement denies."
                        .formatted(EvidenceEntry.formatTable(entries), networkId));
        return ExitCode.OK;
    }

    private NetworkId getNetworkId(@Nullable NetworkDirectory network, @Nullable JsonNode listing) {
        if (network != null) {
            return network.parameters().networkId();
        }
        if (listing == null || !listing.hasNonNull("network_id")) {
            throw new IllegalArgumentException(file + " names no network_id; pass --network");
        }
        return NetworkId.fromHex(listing.get("network_id").asText());
    }

    private static Evidence verifyEntry(NetworkId networkId, String hex, int entryNumber) {
        String reason;
        try {
            Evidence evidence = Evidence.CODEC.decode(networkId, HexFormat.of().parseHex(hex));
            if (evidence.verify()) {
                return evidence;
            }
            reason = switch (evidence) {
                case Evidence.DoubleVote _ ->
                    evidence.isContradiction()
                            ? "the votes are not valid signatures of one operator"
                            : "the spends do not conflict";
                case Evidence.DeniedVote _ ->
                    evidence.isContradiction()
                            ? "the vote and the statement are not valid signatures of one operator"
                            : "the statement does not deny the spend";
            };
        } catch (DecodeException | IllegalArgumentException exception) {
            reason = "it is malformed: " + exception.getMessage();
        }
        throw new CommandException(
                ExitCode.VIOLATION, "invalid_evidence", "entry %d is invalid: %s".formatted(entryNumber, reason));
    }
}
