package org.signonce.runtime.production;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLException;
import org.signonce.runtime.tls.TlsIdentity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's TLS context, which presents the current identity to each new connection. Thread-safe. */
public final class ServerTlsContext {
    private static final Logger LOG = LoggerFactory.getLogger(ServerTlsContext.class);

    private final Supplier<TlsIdentity> identitySource;
    private final UnaryOperator<SslContextBuilder> configurer;
    private TlsIdentity identity;
    private SslContext context;

    public ServerTlsContext(Supplier<TlsIdentity> identitySource, UnaryOperator<SslContextBuilder> configurer)
            throws SSLException {
        this.identitySource = identitySource;
        this.configurer = configurer;
        identity = identitySource.get();
        context = buildContext();
    }

    public synchronized SslContext getContext() {
        TlsIdentity current = identitySource.get();
        if (!current.equals(identity)) {
            identity = current;
            try {
                context = buildContext();
            } catch (SSLException exception) {
                LOG.error("Keeping the previous certificate, because {} is unusable", current, exception);
            }
        }
        return context;
    }

    private SslContext buildContext() throws SSLException {
        return configurer
                .apply(TlsDefaults.apply(SslContextBuilder.forServer(identity.privateKey(), identity.certificate())))
                .build();
    }
}
