package org.signonce.cluster.node;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.signonce.cluster.FileReloader;
import org.signonce.protocol.codec.ByteWriter;
import org.signonce.protocol.codec.Codec;
import org.signonce.protocol.codec.Empty;
import org.signonce.protocol.rpc.Access;
import org.signonce.protocol.rpc.ErrorCode;
import org.signonce.protocol.rpc.Method;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.ConfigException;
import org.signonce.runtime.production.LocalIdentity;
import org.signonce.runtime.production.ProductionEnvironment;
import org.signonce.runtime.rpc.CallResult;
import org.signonce.runtime.storage.IoQueue;
import org.signonce.runtime.tls.CertificateAuthority;
import org.signonce.runtime.tls.Pem;
import org.signonce.runtime.tls.TlsIdentity;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a running node's certificate when its file changes or its administrator sends one, and reports its validity. */
public final class CertificateService {
    private static final Logger LOG = LoggerFactory.getLogger(CertificateService.class);
    private static final Codec<String> PEM =
            new Codec<>(ByteWriter::writeString, reader -> reader.readString("PEM text", 16_384));

    /** Returns the certificate that the node presents to new connections. */
    public static final Method<Empty, String> GET_CERTIFICATE =
            new Method<>(14, "node.get_certificate", Access.SAME_ORGANIZATION, Empty.CODEC, PEM);

    /** Takes a certificate and its key from the administrator. Responds once the node has stored them and presents them. */
    public static final Method<String, Empty> INSTALL_IDENTITY =
            new Method<>(15, "node.install_identity", Access.SAME_ORGANIZATION, PEM, Empty.CODEC);

    private final ProductionEnvironment environment;
    private final LocalIdentity local;
    private final Path tlsFile;

    /** The last valid identity, for a start while the CA of {@code tlsFile} is not trusted yet, as during a CA reset. */
    private final Path previousTlsFile;

    private final IoQueue fileQueue;

    /** The last identity that was written to {@code previousTlsFile}. Only {@code fileQueue} uses it after the start. */
    private @Nullable TlsIdentity savedIdentity;

    /** Parsing takes a signature and its verification, so an unchanged file is not parsed again. Only {@code fileQueue} uses it. */
    private @Nullable ParsedFile parsedFile;

    private record ParsedFile(String text, TlsIdentity identity) {}

    CertificateService(ProductionEnvironment environment, Path tlsFile) {
        this.environment = environment;
        this.local = environment.getLocalIdentity();
        this.tlsFile = tlsFile;
        this.previousTlsFile = tlsFile.resolveSibling(tlsFile.getFileName() + ".previous");
        this.fileQueue = environment.getStorage().createIoQueue();
    }

    /** Returns why peers refuse the certificate of {@code environment} and how to repair that, or null if it is valid. */
    public static @Nullable String describeDefect(ProductionEnvironment environment) {
        LocalIdentity local = environment.getLocalIdentity();
        String defect = local.findDefect(local.getIdentity().certificate());
        return defect == null
                ? null
                : "this node's certificate %s. Run 'signonce certificate list' on the administration machine"
                        .formatted(defect);
    }

    void start() {
        restorePreviousIdentity();
        saveIfValid(local.getIdentity());
        // Reads and writes share a queue, so a read of the previous file cannot undo an installation.
        FileReloader.watchFile(environment, fileQueue, this::readFile, this::adoptIdentity);
        environment
                .getNetwork()
                .register(
                        GET_CERTIFICATE,
                        (_, _, responder) -> responder.respond(
                                Pem.formatCertificate(local.getIdentity().certificate())));
        environment.getNetwork().register(INSTALL_IDENTITY, (caller, text, responder) -> {
            if (CertificateAuthority.ADMINISTRATOR_NAME.equals(caller.name())) {
                fileQueue.submit(
                        () -> writeFile(text),
                        result -> result.map(this::adoptIdentity).sendTo(responder));
            } else {
                responder.fail(
                        ErrorCode.FORBIDDEN, INSTALL_IDENTITY.name() + " requires the administrator's certificate");
            }
        });
        registerExpiryGauge("node", () -> Optional.of(local.getIdentity().certificate()));
        registerExpiryGauge("ca", local::findIssuer);
    }

    private void registerExpiryGauge(String label, Supplier<Optional<X509Certificate>> source) {
        environment
                .getMetrics()
                .registerGauge(
                        "signonce_certificate_expiry_timestamp_seconds",
                        "The Unix time at which the node's certificate, or that of its CA, expires.",
                        () -> source.get()
                                .map(certificate -> (double)
                                        certificate.getNotAfter().toInstant().getEpochSecond())
                                .orElse(Double.NaN),
                        "certificate",
                        label);
    }

    private void restorePreviousIdentity() {
        if (local.findIssuer().isEmpty() && Files.exists(previousTlsFile)) {
            try {
                adoptIdentity(requireValid(TlsIdentity.read(previousTlsFile)));
            } catch (IllegalArgumentException | ConfigException exception) {
                LOG.warn("Ignoring {}: {}", previousTlsFile, exception.getMessage());
            }
        }
    }

    private TlsIdentity readFile() {
        String text = AtomicFiles.readPrivate(tlsFile);
        if (parsedFile == null || !parsedFile.text().equals(text)) {
            parsedFile = new ParsedFile(text, TlsIdentity.parseFile(tlsFile, text));
        }
        TlsIdentity identity = parsedFile.identity();
        try {
            if (!identity.equals(local.getIdentity())) {
                requireValid(identity);
            }
            saveIfValid(identity);
            return identity;
        } catch (IllegalArgumentException exception) {
            throw new ConfigException(tlsFile + ": " + exception.getMessage(), exception);
        }
    }

    private void saveIfValid(TlsIdentity identity) {
        if (!identity.equals(savedIdentity) && local.findDefect(identity.certificate()) == null) {
            savedIdentity = identity;
            try {
                identity.write(previousTlsFile);
            } catch (ConfigException exception) {
                LOG.warn("Cannot keep a copy of {}: {}", tlsFile, exception.getMessage());
            }
        }
    }

    private CallResult<TlsIdentity> writeFile(String text) {
        try {
            TlsIdentity identity = requireValid(TlsIdentity.parsePem(text));
            identity.write(tlsFile);
            saveIfValid(identity);
            return new CallResult.Success<>(identity);
        } catch (IllegalArgumentException | ConfigException exception) {
            return new CallResult.Failure<>(ErrorCode.FAILED_PRECONDITION, String.valueOf(exception.getMessage()));
        }
    }

    private TlsIdentity requireValid(TlsIdentity identity) {
        TlsIdentity current = local.getIdentity();
        if (!identity.certificate()
                .getSubjectX500Principal()
                .equals(current.certificate().getSubjectX500Principal())) {
            throw new IllegalArgumentException(
                    "expected a certificate of %s, got one of %s".formatted(current.getName(), identity.getName()));
        }
        String defect = local.findDefect(identity.certificate());
        if (defect != null) {
            throw new IllegalArgumentException("the certificate " + defect);
        }
        return identity;
    }

    private Empty adoptIdentity(TlsIdentity identity) {
        if (!identity.equals(local.getIdentity())) {
            local.replaceIdentity(identity);
            LOG.info(
                    "Presenting a new certificate, which expires at {}",
                    identity.certificate().getNotAfter().toInstant());
        }
        return Empty.INSTANCE;
    }
}
