package org.signonce.cli.common;

import java.nio.charset.StandardCharsets;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Accepts an ID only if its text follows from the argument's bytes alone, which the JVM decodes with the locale's character set. */
public final class IdConverter implements ITypeConverter<String> {
    @Override
    public String convert(String text) {
        return requireExactText(text, System.getProperty("sun.jnu.encoding"));
    }

    static String requireExactText(String text, String charsetName) {
        if (!charsetName.equals("UTF-8")
                && !StandardCharsets.US_ASCII.newEncoder().canEncode(text)) {
            throw new TypeConversionException(
                    "an ID outside ASCII needs a UTF-8 locale, such as LC_ALL=C.UTF-8, and this one has the character set "
                            + charsetName);
        }
        if (text.indexOf('\uFFFD') >= 0) {
            throw new TypeConversionException(
                    "the ID '%s' is not valid UTF-8, so it could equal another one".formatted(text));
        }
        return text;
    }
}
