package org.signonce.cli.common;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.signonce.cluster.KeyFiles;

/** The files that commands write under a name of the user's choice. Each replaces only a file of its own kind. */
public enum OutputFile {
    API_KEY("an API key", "soa?1_"),
    CA_CERTIFICATE("a certificate", "-----BEGIN CERTIFICATE-----"),
    REPORT("a settlement report", "\\W*type\\W+height\\W"),
    BANK_STATEMENT("a bank statement", "\\W*(type\\W+amount\\W+total|supply_changes)\\W"),
    REGISTRY_LIST("a list of merchants or terminals that a command wrote", "\"merchant\",\"reference\",\"name\","),
    REGISTRY_KEYS("a list of API keys that a command wrote", "\"api_key\",\"merchant\",");

    private static final int PREFIX_BYTES = 64;

    private final String description;
    private final Pattern prefix;

    OutputFile(String description, String prefixRegex) {
        this.description = description;
        prefix = Pattern.compile(prefixRegex);
    }

    /** Throws unless {@code file} is missing, empty or of this kind. */
    public void requireReplaceable(Path file) throws IOException {
        KeyFiles.requireNoSecret(file);
        if (Files.exists(file) && !(Files.isRegularFile(file) && hasPrefix(file))) {
            throw new FileAlreadyExistsException(
                    file.toString(),
                    null,
                    "it is not %s, so it is not replaced; choose another name".formatted(description));
        }
    }

    private boolean hasPrefix(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            String text = new String(input.readNBytes(PREFIX_BYTES), StandardCharsets.UTF_8);
            return text.isEmpty() || prefix.matcher(text).lookingAt();
        }
    }
}
