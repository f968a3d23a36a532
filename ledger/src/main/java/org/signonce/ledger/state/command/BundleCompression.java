package org.signonce.ledger.state.command;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.runtime.rpc.Network;

/** Compresses an encoded certificate bundle with zlib. A bundle repeats its tree for each operator that voted. */
final class BundleCompression {
    private BundleCompression() {}

    static byte[] compressBundle(byte[] encodedBundle) {
        var compressed = new ByteArrayOutputStream(encodedBundle.length);
        try (var deflater = new Deflater(Deflater.BEST_SPEED);
                var output = new DeflaterOutputStream(compressed, deflater, encodedBundle.length)) {
            output.write(encodedBundle);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return compressed.toByteArray();
    }

    static byte[] decompressBundle(byte[] compressedBundle) {
        try (var input = new InflaterInputStream(new ByteArrayInputStream(compressedBundle))) {
            return input.readNBytes(Network.MAX_MESSAGE_BYTES);
        } catch (IOException exception) {
            throw new DecodeException("invalid compressed bundle: " + exception.getMessage());
        }
    }
}
