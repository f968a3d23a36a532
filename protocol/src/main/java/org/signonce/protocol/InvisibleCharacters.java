package org.signonce.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** Characters that a reader cannot see, and that copying from a page or a spreadsheet adds to a text. */
public final class InvisibleCharacters {
    /** Unicode's Default_Ignorable_Code_Point outside the category Cf. {@link Pattern} lacks that property. */
    private static final String DEFAULT_IGNORABLE = "\\x{34F}\\x{115F}\\x{1160}\\x{17B4}\\x{17B5}\\x{180B}-\\x{180F}"
            + "\\x{2065}\\x{3164}\\x{FE00}-\\x{FE0F}\\x{FFA0}\\x{FFF0}-\\x{FFF8}\\x{E0000}-\\x{E0FFF}";

    /** U+2800 is the blank of Braille. */
    private static final String INVISIBLE = "\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}\\x{2800}" + DEFAULT_IGNORABLE;

    private static final String PADDING = "[\\p{Zs}" + INVISIBLE + "]";
    private static final Pattern EDGES =
            Pattern.compile("\\A" + PADDING + "++|(?<!" + PADDING + ")" + PADDING + "++\\z");
    /** A space is visible only between words. */
    private static final Pattern MISPLACED = Pattern.compile("\\A\\p{Zs}|\\p{Zs}\\z|[" + INVISIBLE + "]");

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
