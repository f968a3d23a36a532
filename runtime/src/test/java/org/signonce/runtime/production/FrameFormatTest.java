package org.signonce.runtime.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.HexFormat;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.runtime.rpc.Network;
import org.signonce.runtime.tls.Pem;

/** Speaks the documented frame format over the JDK's own TLS, as a client in another language would. */
class FrameFormatTest {
    private final TransportFixture fixture = new TransportFixture();
    private Socket socket;

    @BeforeEach
    void openSocket() throws GeneralSecurityException, IOException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        trustStore.setCertificateEntry("ca", Pem.parseCertificate(TransportFixture.ALPHA.getCertificatePem()));
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, trust.getTrustManagers(), null);
        socket = context.getSocketFactory().createSocket("127.0.0.1", fixture.endpoint.port());
        socket.setSoTimeout(120_000);
    }

    @AfterEach
    void closeSocket() throws IOException {
        socket.close();
        fixture.close();
    }

    @Test
    void shouldAnswerARequestThatArrivesOneByteAtATime() throws IOException {
        for (byte value : parseHex("01 01 0001 00000007 00000002 cafe")) {
            socket.getOutputStream().write(value);
        }
        assertThat(socket.getInputStream().readNBytes(14)).isEqualTo(parseHex("01 02 0000 00000007 00000002 cafe"));
    }

    @ParameterizedTest
    @CsvSource({
        "01 01 0063 00000005 00000000, UNKNOWN_METHOD",
        "01 01 0002 00000005 00000002 0541, MALFORMED",
        "01 01 0002 00000005 00000003 014141, MALFORMED",
        "01 02 0001 00000005 00000001 00, MALFORMED",
        "01 01 0003 00000005 00000001 00, UNAUTHENTICATED"
    })
    void shouldRejectAnInvalidRequestAndKeepTheConnection(String frame, ErrorCode expectedCode) throws IOException {
        socket.getOutputStream().write(parseHex(frame));
        assertErrorFrame(5, expectedCode);
        assertPingIsAnswered();
    }

    @Test
    void shouldRejectAnOversizedFrameBeforeItsBodyAndSkipTheBody() throws IOException {
        socket.getOutputStream().write(parseHex("01 01 0001 00000005 00800001"));
        assertErrorFrame(5, ErrorCode.TOO_LARGE);
        socket.getOutputStream().write(new byte[Network.MAX_MESSAGE_BYTES + 1]);
        assertPingIsAnswered();
    }

    @ParameterizedTest
    @CsvSource({"02 01 0001 00000005 00000000, UNSUPPORTED_VERSION", "01 09 0001 00000005 00000000, MALFORMED"})
    void shouldCloseTheConnectionAfterAnUnparsableHeader(String frame, ErrorCode expectedCode) throws IOException {
        socket.getOutputStream().write(parseHex(frame + "01 01 0001 00000007 00000000"));
        assertErrorFrame(0, expectedCode);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    private void assertPingIsAnswered() throws IOException {
        socket.getOutputStream().write(parseHex("01 04 0000 00000000 00000000"));
        assertThat(socket.getInputStream().readNBytes(12)).isEqualTo(parseHex("01 05 0000 00000000 00000000"));
        assertThat(fixture.handledCount).hasValue(0);
    }

    private void assertErrorFrame(int expectedCallId, ErrorCode expectedCode) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        assertThat(input.readInt()).isEqualTo(0x01030000);
        assertThat(input.readInt()).isEqualTo(expectedCallId);
        byte[] body = input.readNBytes(input.readInt());
        assertThat(body[0]).isEqualTo((byte) expectedCode.getId());
        assertThat(body).hasSizeGreaterThan(10);
        assertThat(fixture.handledCount).hasValue(0);
    }

    private static byte[] parseHex(String text) {
        return HexFormat.of().parseHex(text.replace(" ", ""));
    }
}
