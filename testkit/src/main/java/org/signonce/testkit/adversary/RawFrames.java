package org.signonce.testkit.adversary;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.Map;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;

/** The frames of {@code docs/protocol/transport.md} on plain TLS sockets, for what the real transport never sends. */
final class RawFrames {
    static final int REQUEST = 1;
    static final int RESPONSE = 2;
    static final int ERROR = 3;
    static final int PING = 4;
    static final int PONG = 5;

    private static final int HEADER_BYTES = 12;

    record Frame(int kind, int methodId, int callId, byte[] body) {}

    private RawFrames() {}

    static byte[] encodeHeader(int kind, int methodId, int callId, int bodyBytes) {
        return ByteBuffer.allocate(HEADER_BYTES)
                .put((byte) 1)
                .put((byte) kind)
                .putShort((short) methodId)
                .putInt(callId)
                .putInt(bodyBytes)
                .array();
    }

    static byte[] encodeFrame(int kind, int methodId, int callId, byte[] body) {
        return ByteBuffer.allocate(HEADER_BYTES + body.length)
                .put(encodeHeader(kind, methodId, callId, body.length))
                .put(body)
                .array();
    }

    static Frame readFrame(DataInputStream input) throws IOException {
        int kind = input.readUnsignedShort() & 0xff;
        return new Frame(kind, input.readUnsignedShort(), input.readInt(), input.readNBytes(input.readInt()));
    }

    /** Trusts the organizations of {@code directory}. Without {@code identity}, a client is anonymous. */
    static SSLContext createTlsContext(NetworkDirectory directory, @Nullable TlsIdentity identity)
            throws GeneralSecurityException, IOException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (Map.Entry<String, String> authority : directory.getCaCertificates().entrySet()) {
            store.setCertificateEntry("ca-" + authority.getKey(), Pem.parseCertificate(authority.getValue()));
        }
        if (identity != null) {
            store.setKeyEntry("key", identity.privateKey(), new char[0], new Certificate[] {identity.certificate()});
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }
}
