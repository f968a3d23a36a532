package org.signonce.cli.bank;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.client.Bank;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin of the commands that read mints and redemptions. */
final class BankOptions {
    @Mixin
    final NetworkOptions network = new NetworkOptions();

    @Mixin
    final Output output = new Output();

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "A minting key, an auditor's or the issuer's. Default: the local cluster's issuer.")
    private @Nullable Path keyFile;

    Bank connect() throws IOException {
        SigningKey key = keyFile != null
                ? KeyFiles.readSigningKey(keyFile)
                : network.loadLocalCluster("--key-file").readIssuerKey();
        return Bank.connect(network.readNetwork(), key);
    }
}
