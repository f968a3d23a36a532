package org.signonce.cluster;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.signonce.protocol.api.gateway.CredentialScope;
import org.signonce.protocol.api.gateway.TokenAuthority;
import org.signonce.runtime.Environment;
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
        var authority = new TokenAuthority(KeyFiles.readSecret(secretFile));
        authority.setRevocations(readRevocations());
        return authority;
    }

    public List<CredentialScope> readRevocations() {
        return Json.read(getRevocationFile(), Content.class).revocations();
    }

    public void writeRevocations(List<CredentialScope> revocations) {
        Json.write(getRevocationFile(), new Content(revocations));
    }

    /** Appends {@code scope} to the list unless it occurs more than {@code previousCount} times, and writes that list to {@code copies} too. Other processes wait meanwhile. */
    public void addRevocation(CredentialScope scope, long previousCount, List<TokenFiles> copies) throws IOException {
        Path lockFile = secretFile.resolveSibling(REVOCATION_FILE_NAME + ".lock");
        try (FileChannel channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                FileLock _ = channel.lock()) {
            List<CredentialScope> revocations = new ArrayList<>(readRevocations());
            if (Collections.frequency(revocations, scope) <= previousCount) {
                revocations.add(scope);
            }
            writeRevocations(revocations);
            copies.forEach(copy -> copy.writeRevocations(revocations));
        }
    }

    /** Applies the list to {@code authority} now and once a second. Only the first read throws for an invalid file. */
    public void watchRevocations(Environment environment, TokenAuthority authority) {
        authority.setRevocations(readRevocations());
        FileReloader.watchFile(environment, this::readRevocations, authority::setRevocations);
    }
}
