package org.signonce.runtime.production;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.signonce.protocol.Arguments;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.rpc.OrganizationTrust;
import org.signonce.runtime.storage.StorageException;
import org.signonce.runtime.tls.TlsIdentity;

/** Configures a {@link ProductionEnvironment}. By default it is anonymous and has no storage. */
public final class EnvironmentBuilder {
    final String name;
    final NetworkId networkId;
    final Map<String, String> caCertificates = new LinkedHashMap<>();

    @Nullable
    TlsIdentity identity;

    int workerCount = Runtime.getRuntime().availableProcessors();
    int ioThreadCount;
    boolean servesOwnOrganizationOnEventLoop;
    int peerThreadCount;
    boolean pacesEventLoop;
    int maxInboundConnections = InboundConnections.computeMaxCount();
    long connectionBudgetBytes = RequestBudget.computeSharedBytes();
    boolean exitsOnHalt;
    Function<String, List<InetAddress>> hostLookup = HostResolver::lookUpAddresses;
    private @Nullable Path dataDirectory;
    private boolean createsDataDirectory;

    EnvironmentBuilder(String name, NetworkId networkId) {
        this.name = name;
        this.networkId = networkId;
    }

    public EnvironmentBuilder trustOrganization(String organization, String caCertificatePem) {
        caCertificates.put(organization, caCertificatePem);
        return this;
    }

    /** Sets the certificate that this process presents as a server and as a client. */
    public EnvironmentBuilder setIdentity(TlsIdentity identity) {
        this.identity = identity;
        return this;
    }

    /** Uses a data directory that must already exist, as a server does at start. */
    public EnvironmentBuilder openDataDirectory(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        this.createsDataDirectory = false;
        return this;
    }

    /** Uses a data directory and creates it if it is missing, as initialization and wallets do. */
    public EnvironmentBuilder createDataDirectory(Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        this.createsDataDirectory = true;
        return this;
    }

    /** Limits the threads for offloaded work. They start on demand; the default limit is the processor count. */
    public EnvironmentBuilder setWorkerCount(int workerCount) {
        if (workerCount < 1) {
            throw new IllegalArgumentException("workerCount must be positive, got " + workerCount);
        }
        this.workerCount = workerCount;
        return this;
    }

    /**
     * Moves the sockets, TLS and decoding of anonymous clients from the event loop to {@code ioThreadCount} threads, which
     * poll them every 5 ms. That pays for many small requests, and costs two thread switches for each large one.
     */
    public EnvironmentBuilder setIoThreadCount(int ioThreadCount) {
        Arguments.requireNonNegative("ioThreadCount", ioThreadCount);
        this.ioThreadCount = ioThreadCount;
        return this;
    }

    /**
     * Moves outgoing connections, and incoming ones that present a valid certificate, to {@code peerThreadCount} threads that
     * read input at once. Response codecs then run on those threads. With 0 the event loop serves those connections.
     */
    public EnvironmentBuilder setPeerThreadCount(int peerThreadCount) {
        Arguments.requireNonNegative("peerThreadCount", peerThreadCount);
        this.peerThreadCount = peerThreadCount;
        return this;
    }

    /**
     * Exempts the connections to and from nodes of this node's organization from the peer threads. A small message then costs no thread
     * switch, and waits neither behind the large ones of other organizations nor behind the event loop's queued tasks.
     */
    public EnvironmentBuilder serveOwnOrganizationOnEventLoop() {
        servesOwnOrganizationOnEventLoop = true;
        return this;
    }

    /** Lets input and timers wait up to 1 ms so that they share a wake-up, for a thread that acts as thousands of clients. */
    public EnvironmentBuilder paceEventLoop() {
        this.pacesEventLoop = true;
        return this;
    }

    /** Makes a halt end the JVM, as a server should. Otherwise only the environment stops, as a library should. */
    public EnvironmentBuilder exitOnHalt() {
        this.exitsOnHalt = true;
        return this;
    }

    /**
     * Locks the data directory, if any, and starts the environment.
     *
     * @throws StorageException if the data directory is missing or locked
     */
    public ProductionEnvironment build() {
        TlsContexts tlsContexts = new TlsContexts(identity);
        caCertificates.forEach(
                (organization, pem) -> tlsContexts.trustOrganization(new OrganizationTrust(organization, pem)));
        if (dataDirectory == null) {
            return new ProductionEnvironment(this, tlsContexts, null);
        }
        try {
            if (createsDataDirectory) {
                AtomicFiles.createDirectories(dataDirectory);
            }
            return new ProductionEnvironment(this, tlsContexts, LocalDisk.lockDirectory(dataDirectory));
        } catch (IOException exception) {
            throw new StorageException(
                    "cannot open data directory %s: %s".formatted(dataDirectory, exception), exception);
        }
    }
}
