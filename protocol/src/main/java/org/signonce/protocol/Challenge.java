package org.signonce.protocol;

import java.util.random.RandomGenerator;
import org.signonce.protocol.codec.ByteReader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Encodable;
import org.signonce.protocol.crypto.Domain;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.Signature;
import org.signonce.protocol.crypto.SigningKey;

/**
 * Asks a wallet to prove its key, as at an exit gate. The {@link Response} moves no money, and a terminal verifies it offline. Use each
 * challenge once: its nonce is what keeps a recorded response from passing.
 */
public record Challenge(PublicKey merchant, Hash nonce) implements Encodable {
    public static final Codec<Challenge> CODEC = Codec.of(Challenge::readFrom);

    /** No invoice or payment starts with this byte, so one channel can carry all of them. */
    private static final int VERSION = 0x41;

    private static final Domain DOMAIN = new Domain("challenge");

    /** A wallet's signature of one challenge. */
    public record Response(PublicKey owner, Signature signature) implements Encodable {
        public static final Codec<Response> CODEC = Codec.of(Response::readFrom);

        public static Response readFrom(ByteReader reader) {
            reader.expectVersion("challenge response", VERSION);
            return new Response(PublicKey.readFrom(reader), Signature.readFrom(reader));
        }

        @Override
        public void writeTo(ByteWriter writer) {
            writer.writeByte(VERSION).write(owner).write(signature);
        }
    }

    /** {@code random} must be unpredictable. */
    public static Challenge createRandom(PublicKey merchant, RandomGenerator random) {
        return new Challenge(merchant, Hash.createRandom(random));
    }

    public static Challenge readFrom(ByteReader reader) {
        reader.expectVersion("challenge", VERSION);
        return new Challenge(PublicKey.readFrom(reader), Hash.readFrom(reader));
    }

    public Response sign(NetworkId networkId, SigningKey ownerKey) {
        return new Response(ownerKey.getPublicKey(), ownerKey.sign(networkId.hash(DOMAIN, this)));
    }

    /** Returns whether the holder of {@link Response#owner} has signed this challenge. */
    public boolean verify(NetworkId networkId, Response response) {
        return response.owner().verify(networkId.hash(DOMAIN, this), response.signature());
    }

    @Override
    public void writeTo(ByteWriter writer) {
        writer.writeByte(VERSION).write(merchant).write(nonce);
    }
}
