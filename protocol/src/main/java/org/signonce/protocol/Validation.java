package org.signonce.protocol;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The result of checking one spend or request. The instances are shared, so a check allocates nothing. */
public sealed interface Validation {
    Validation VALID = new Valid();

    record Valid() implements Validation {}

    record Refused(RefusalCode code) implements Validation {
        private static final Map<RefusalCode, Refused> BY_CODE = new EnumMap<>(RefusalCode.class);

        static {
            for (RefusalCode code : RefusalCode.values()) {
                BY_CODE.put(code, new Refused(code));
            }
        }
    }

    static Validation ofRefusal(RefusalCode code) {
        return Objects.requireNonNull(Refused.BY_CODE.get(code));
    }

    /** Returns {@link #VALID} if {@code condition} holds, and otherwise the refusal with {@code code}. */
    static Validation require(boolean condition, RefusalCode code) {
        return condition ? VALID : ofRefusal(code);
    }

    /** Returns the code of a refusal, or null. Batches are validated into arrays of this form. */
    static @Nullable RefusalCode toRefusalCode(Validation validation) {
        return validation instanceof Refused(RefusalCode code) ? code : null;
    }
}
