package org.signonce.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.Json;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The list of revoked API keys in a gateway's data directory. Peers adopt it for ever, so it has a checksum. */
public record StoredRevocations(Path dataDirectory) {
    private static final Logger LOG = LoggerFactory.getLogger(StoredRevocations.class);
    private static final int VERSION = 1;

    private record Content(int version, List<CredentialScope> revocations, long checksum) {
        Content {
            revocations = List.copyOf(revocations);
        }

        static Content of(List<CredentialScope> revocations) {
            var checksum = new CRC32C();
            revocations.forEach(scope -> checksum.update(scope.encode()));
            return new Content(VERSION, revocations, checksum.getValue());
        }
    }

    /** Returns the revocations of the gateways whose data is in the cluster directory. */
    public static List<CredentialScope> findInCluster(Deployment deployment) {
        return deployment.listNodes(Role.GATEWAY).stream()
                .flatMap(node -> new StoredRevocations(deployment.getDataDirectory(node)).findList().stream())
                .reduce(List.of(), TokenFiles::mergeRevocations);
    }

    /** Returns empty if the file is missing or damaged. */
    public Optional<List<CredentialScope>> findList() {
        if (!Files.exists(getFile())) {
            return Optional.empty();
        }
        try {
            Content content = Json.read(getFile(), Content.class);
            if (content.equals(Content.of(content.revocations()))) {
                return Optional.of(content.revocations());
            }
            LOG.warn("Ignoring {}, which has a wrong checksum or version", getFile());
        } catch (ConfigException exception) {
            LOG.warn("Ignoring the stored key revocations: {}", exception.getMessage());
        }
        return Optional.empty();
    }

    public void writeList(List<CredentialScope> revocations) {
        Json.write(getFile(), Content.of(revocations));
    }

    private Path getFile() {
        return dataDirectory.resolve("revocations.json");
    }
}
