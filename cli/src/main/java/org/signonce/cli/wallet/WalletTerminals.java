package org.signonce.cli.wallet;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.signonce.client.Terminal;
import org.signonce.client.terminal.TerminalConfig;
import org.signonce.protocol.api.gateway.GatewayCredential;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.runtime.config.AtomicFiles;
import org.signonce.runtime.config.Json;
import org.signonce.runtime.directory.NetworkDirectory;
import org.signonce.runtime.rpc.CallFailedException;

/**
 * The terminals that {@code wallet pay} keeps in a wallet's directory. Each holds its API key for as long as a reversal may be
 * pending, so that a later command can deliver it. The caller holds the wallet's lock.
 */
record WalletTerminals(NetworkDirectory network, Path walletDirectory) {
    private static final String DIRECTORY_NAME = "terminals";
    private static final String ACCESS_FILE_NAME = "access-1.json";
    private static final Pattern TERMINAL_NAME = Pattern.compile("(\\p{XDigit}{64})-([0-9]+)");
    private static final Duration REVERSAL_TIMEOUT = Duration.ofSeconds(15);

    /** An API key and the organization that issued it. */
    record Access(String apiKey, String acquirer) {}

    Terminal openTerminal(Access access) {
        GatewayCredential credential = GatewayCredential.parseApiKey(access.apiKey());
        Terminal terminal =
                Terminal.open(network, getDirectory(credential), credential, createConfig(access.acquirer()));
        try {
            AtomicFiles.writePrivate(getDirectory(credential).resolve(ACCESS_FILE_NAME), Json.format(access));
        } catch (RuntimeException exception) {
            terminal.close();
            throw exception;
        }
        return terminal;
    }

    /** Returns whether all reversals are delivered within {@code timeout}, and then deletes the stored key. */
    boolean finishReversals(Terminal terminal, GatewayCredential credential, Duration timeout) throws IOException {
        try {
            terminal.awaitReversals(timeout);
        } catch (CallFailedException _) {
            return false;
        }
        Files.deleteIfExists(getDirectory(credential).resolve(ACCESS_FILE_NAME));
        return true;
    }

    /** Delivers the pending reversals of all terminals, and returns the names of those that still have one. */
    List<String> deliverReversals() throws IOException {
        List<String> pendingNames = new ArrayList<>();
        if (Files.isDirectory(walletDirectory.resolve(DIRECTORY_NAME))) {
            try (DirectoryStream<Path> directories =
                    Files.newDirectoryStream(walletDirectory.resolve(DIRECTORY_NAME))) {
                for (Path directory : directories) {
                    Matcher name = TERMINAL_NAME.matcher(directory.getFileName().toString());
                    if (name.matches() && !tryDeliverReversals(directory, name)) {
                        pendingNames.add(name.group());
                    }
                }
            }
        }
        return pendingNames;
    }

    private boolean tryDeliverReversals(Path directory, Matcher name) throws IOException {
        Path accessFile = directory.resolve(ACCESS_FILE_NAME);
        if (Files.exists(accessFile)) {
            Access access = Json.getMapper().readValue(AtomicFiles.readPrivate(accessFile), Access.class);
            GatewayCredential credential = GatewayCredential.parseApiKey(access.apiKey());
            try (Terminal terminal = Terminal.open(network, directory, credential, createConfig(access.acquirer()))) {
                return finishReversals(terminal, credential, REVERSAL_TIMEOUT);
            }
        }
        // Without a key, the terminal can only count its reversals.
        var tokenless = new GatewayCredential(
                new PublicKey(Hash.fromHex(name.group(1))), Long.parseLong(name.group(2)), Hash.ZERO);
        try (Terminal terminal = Terminal.open(
                network,
                directory,
                tokenless,
                createConfig(network.listAcquirers().getFirst()))) {
            return terminal.getPendingReversalCount() == 0;
        }
    }

    private Path getDirectory(GatewayCredential credential) {
        return walletDirectory.resolve(DIRECTORY_NAME).resolve(credential.merchant() + "-" + credential.terminalId());
    }

    private static TerminalConfig createConfig(String acquirer) {
        return TerminalConfig.DEFAULT.withAcquirer(acquirer);
    }
}
