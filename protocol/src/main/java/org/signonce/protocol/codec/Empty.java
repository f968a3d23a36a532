package org.signonce.protocol.codec;

/** The message without fields. */
public enum Empty {
    INSTANCE;

    public static final Codec<Empty> CODEC = new Codec<>((writer, value) -> {}, reader -> INSTANCE);
}
