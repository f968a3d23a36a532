package org.signonce.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The version of this release, which the build copies from {@code pom.xml}. */
public final class SoftwareVersion {
    public static final String CURRENT = readVersion();

    private SoftwareVersion() {}

    private static String readVersion() {
        try (InputStream resource = Objects.requireNonNull(
                SoftwareVersion.class.getResourceAsStream("version.txt"), "version.txt is not on the class path")) {
            return new String(resource.readAllBytes(), StandardCharsets.UTF_8).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
