package org.signonce.cli.common;

import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.config.FileNames;

/**
 * Options whose default is an environment variable. picocli's own lookup is not used, because it also expands the
 * dollar signs in the variable's value, which changes a file name.
 */
public final class OptionVariables {
    private OptionVariables() {}

    public static Optional<String> findText(@Nullable String optionValue, String variableName) {
        return Optional.ofNullable(optionValue != null ? optionValue : System.getenv(variableName));
    }

    public static Optional<Path> findPath(@Nullable Path optionValue, String variableName) {
        try {
            return Optional.ofNullable(optionValue)
                    .or(() -> findText(null, variableName).map(FileNames::parsePath));
        } catch (ConfigException exception) {
            throw new ConfigException(variableName + ": " + exception.getMessage(), exception);
        }
    }
}
