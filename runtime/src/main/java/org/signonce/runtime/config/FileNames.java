package org.signonce.runtime.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Refuses file names that the JVM could not decode.
 *
 * <p>The JVM decodes its arguments, its environment and its working directory with the character set of the locale, and
 * replaces each byte that it cannot decode. Such a name denotes another file. In a working directory with such a name,
 * so does every relative path.
 */
public final class FileNames {
    private static final char REPLACEMENT_CHARACTER = '\uFFFD';

    private FileNames() {}

    /** Converts an argument or the value of an environment variable. */
    public static Path parsePath(String text) {
        if (text.isEmpty()) {
            throw new ConfigException("a path must not be empty", null);
        }
        requireDecodedText("the path", text);
        return Path.of(text);
    }

    /** Returns {@code path}, or throws {@link ConfigException} if it or the working directory above it was not decoded. */
    public static Path requireDecoded(Path path) {
        if (path.toAbsolutePath().startsWith(Path.of("").toAbsolutePath())) {
            requireDecodedWorkingDirectory();
        }
        requireDecodedText("the path", path.toString());
        return path;
    }

    /**
     * Returns {@code path} as an absolute path whose existing ancestors hold no symbolic links, or throws as {@link
     * #requireDecoded} does. The result is safe to convert to text, as for a child process or {@link java.io.File}.
     */
    public static Path resolveLinks(Path path) throws IOException {
        Path absolutePath = requireDecoded(path).toAbsolutePath();
        Path parent = absolutePath.getParent();
        return parent == null || Files.exists(absolutePath)
                ? requireDecoded(absolutePath.toRealPath())
                : resolveLinks(parent).resolve(absolutePath.getFileName()).normalize();
    }

    public static void requireDecodedWorkingDirectory() {
        requireDecodedText("the working directory", System.getProperty("user.dir"));
    }

    private static void requireDecodedText(String description, String text) {
        if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
            throw new ConfigException(
                    ("%s '%s' is not valid in the locale's character set %s; select a locale with the encoding of that"
                                    + " name, such as LC_ALL=C.UTF-8, or rename it")
                            .formatted(description, text, System.getProperty("sun.jnu.encoding")),
                    null);
        }
    }
}
