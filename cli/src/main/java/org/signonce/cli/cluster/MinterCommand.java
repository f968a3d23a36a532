package org.signonce.cli.cluster;

import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import org.signonce.cli.common.CommandException;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce minter}. */
@Command(name = "minter", description = "Register, change and revoke minting keys, as the issuer.")
public final class MinterCommand {
    private static final String KEY_HELP = "The minting key in mixed case, as 'signonce account create' prints it.";

    @Command(name = "set", description = "Register a minting key, or change its cap.")
    void setMinter(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "KEY", description = KEY_HELP) String keyHex,
            @Option(
                            names = "--cap",
                            required = true,
                            paramLabel = "N",
                            description =
                                    "The limit on the sum of all its mints, earlier ones included, in minor units.")
                    long cap)
            throws IOException {
        PublicKey key = PublicKey.fromChecksummedHex(keyHex);
        changeMinter(options, new Operation.SetMinter(key, cap), "can mint %s in all".formatted(cap));
    }

    @Command(name = "revoke", description = "End the authority of a minting key, at once and for ever.")
    void revokeMinter(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "KEY", description = "The minting key.") String keyHex)
            throws IOException {
        changeMinter(options, new Operation.RevokeMinter(PublicKey.fromHex(keyHex)), "is revoked");
    }

    private static void changeMinter(RegistryOptions options, Operation.MinterChange change, String result)
            throws IOException {
        SigningKey issuerKey = options.readIssuerKey();
        try (RegistryClient registry = options.connect()) {
            long height = registry.applyOperation(
                    registry.signOperation(change, new SecureRandom().nextLong(), issuerKey),
                    outcome -> describeRefusal(outcome, change.key(), issuerKey.getPublicKey()));
            options.output.printResult(
                    Map.of("key", change.key(), "height", height),
                    "Minting key %s %s".formatted(change.key().toChecksummedHex(), result));
        }
    }

    private static CommandException describeRefusal(Outcome outcome, PublicKey key, PublicKey issuerKey) {
        if (outcome == Outcome.INVALID_TERMS) {
            return RegistryClient.createRefusal(
                    outcome,
                    (key.equals(issuerKey) ? "the issuer's key cannot be a minting key" : "this minting key is revoked")
                            + "; generate another with 'signonce account create'");
        }
        return outcome == Outcome.UNKNOWN_MINTER
                ? RegistryClient.createRefusal(
                        outcome, "%s is not a minting key; 'signonce bank minters' lists them".formatted(key))
                : RegistryClient.describeRefusal(outcome);
    }
}
