package org.signonce.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Characters that a reader cannot see, and that copying from a page or a spreadsheet adds to a text. */
public final class InvisibleCharacters {
    /** Control and format characters, and the blank fillers of Hangul and Braille. */
    private static final String INVISIBLE =
            "\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}\\x{34F}\\x{115F}\\x{1160}\\x{2800}\\x{3164}\\x{FFA0}";

    private static final String PADDING = "[\\p{Zs}" + INVISIBLE + "]";
    private static final Pattern EDGES =
            Pattern.compile("\\A" + PADDING + "++|(?<!" + PADDING + ")" + PADDING + "++\\z");
    /** Some scripts and emoji need the joiners U+200C and U+200D inside a word. */
    private static final Pattern MISPLACED =
            Pattern.compile("\\A" + PADDING + "|" + PADDING + "\\z|[" + INVISIBLE + "&&[^\\x{200C}\\x{200D}]]");

    private InvisibleCharacters() {}

    /** Removes every kind of space and invisible character from both ends of {@code text}. */
    public static String stripEdges(String text) {
        return EDGES.matcher(text).replaceAll("");
    }

    /** Describes the first character that makes {@code id} differ invisibly from the ID without it. */
    public static Optional<String> describeFirst(String id) {
        return MISPLACED
                .matcher(id)
                .results()
                .findFirst()
                .map(match -> String.format(
                        Locale.ROOT,
                        "has the invisible character U+%04X at index %d",
                        id.codePointAt(match.start()),
                        id.codePointCount(0, match.start())));
    }
}
