package org.signonce.protocol;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Keeps a spreadsheet from running a user's text in a CSV cell as a formula. */
public final class CsvText {
    private static final Pattern FORMULA_START = Pattern.compile("[-=+@'\\p{IsWhite_Space}\\p{Cc}\\p{Cf}]");

    private CsvText() {}

    /** Puts an apostrophe before a text that starts like a formula, or with an apostrophe. Null gives an empty cell. */
    public static String escapeText(@Nullable String text) {
        return text == null ? "" : FORMULA_START.matcher(text).lookingAt() ? "'" + text : text;
    }

    /** Reverses {@link #escapeText}. An apostrophe before any other character is part of the text. */
    public static String unescapeText(String cell) {
        return cell.startsWith("'") && FORMULA_START.matcher(cell.substring(1)).lookingAt() ? cell.substring(1) : cell;
    }
}
