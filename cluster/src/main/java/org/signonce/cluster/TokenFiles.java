package org.signonce.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.runtime.config.Json;

/**
 * An acquirer's token secret, and the list of revoked API keys in the same directory. The list is required even if it is
 * empty, so that a gateway to which it was not copied cannot accept revoked keys.
 */
public record TokenFiles(Path secretFile) {

    private static final String REVOCATION_FILE_NAME = "revocations.json";

    private record Content(List<CredentialScope> revocations) {
        Content {
            revocations = List.copyOf(revocations);
        }
    }

    /** Returns the files in an organization's or a node's directory. */
    public static TokenFiles ofDirectory(Path directory) {
        return new TokenFiles(directory.resolve(KeyFiles.TOKEN_SECRET));
    }

    public static TokenFiles ofAcquirer(Deployment deployment) {
        return ofDirectory(
                deployment.getOrganization(Deployment.ACQUIRER_ORGANIZATION).path());
    }

    public Path getRevocationFile() {
        return secretFile.resolveSibling(REVOCATION_FILE_NAME);
    }

    public TokenAuthority readAuthority() {
        return readAuthority(List.of());
    }

    /** {@code gatewayRevocations} are those of the gateways, which also have the keys that were revoked through the API. */
    public TokenAuthority readAuthority(List<CredentialScope> gatewayRevocations) {
        var authority = new TokenAuthority(KeyFiles.readSecret(secretFile));
        authority.setRevocations(mergeRevocations(readRevocations(), gatewayRevocations));
        return authority;
    }

    public List<CredentialScope> readRevocations() {
        return Json.read(getRevocationFile(), Content.class).revocations();
    }

    public void writeRevocations(List<CredentialScope> revocations) {
        Json.write(getRevocationFile(), new Content(revocations));
    }

    /** Adds what the list lacks of {@code revocations}, and writes that list to {@code copies} too. Other processes wait meanwhile. */
    public void addRevocations(List<CredentialScope> revocations, List<TokenFiles> copies) throws IOException {
        Path lockFile = secretFile.resolveSibling(REVOCATION_FILE_NAME + ".lock");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            List<CredentialScope> merged = mergeRevocations(readRevocations(), revocations);
            writeRevocations(merged);
            copies.forEach(copy -> copy.writeRevocations(merged));
        }
    }

    /** Extends {@code first} until it has each scope at least as often as {@code second} has it. */
    public static List<CredentialScope> mergeRevocations(List<CredentialScope> first, List<CredentialScope> second) {
        Map<CredentialScope, Integer> surplusCounts = new HashMap<>();
        first.forEach(scope -> surplusCounts.merge(scope, 1, Integer::sum));
        List<CredentialScope> merged = new ArrayList<>(first);
        for (CredentialScope scope : second) {
            if (surplusCounts.merge(scope, -1, Integer::sum) < 0) {
                merged.add(scope);
            }
        }
        return List.copyOf(merged);
    }
}
