package org.signonce.runtime.production;

import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCertificateCompressionConfig;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;

/** The TLS settings that the binary protocol and the HTTP API share. */
public final class TlsDefaults {
    private TlsDefaults() {}

    public static SslContextBuilder apply(SslContextBuilder builder) {
        // Netty passes the key through an in-memory key store. The default type, PKCS12, runs PBKDF2 for each context.
        return builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                .keyStoreType("JKS")
                // Compressing one small certificate takes a seventh of a handshake.
                .option(
                        OpenSslContextOption.CERTIFICATE_COMPRESSION_ALGORITHMS,
                        OpenSslCertificateCompressionConfig.newBuilder().build());
    }
}
