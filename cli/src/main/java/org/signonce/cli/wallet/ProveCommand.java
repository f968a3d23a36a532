package org.signonce.cli.wallet;

import java.io.IOException;
import java.util.HexFormat;
import org.signonce.client.Wallet;
import org.signonce.protocol.Challenge;
import org.signonce.protocol.crypto.PublicKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "prove",
        description = "Sign a terminal's challenge, offline, and print the response as hex. It moves no money.")
final class ProveCommand extends WalletSubcommand {
    @Option(names = "--challenge", paramLabel = "HEX", required = true, description = "The challenge of an exit gate.")
    private String challengeHex = "";

    private record Proved(PublicKey owner, String response) {}

    @Override
    void execute() throws IOException {
        Challenge challenge = Challenge.CODEC.decode(
                readNetwork().parameters().networkId(), HexFormat.of().parseHex(challengeHex));
        try (Wallet wallet = openWallet()) {
            String responseHex =
                    HexFormat.of().formatHex(wallet.signChallenge(challenge).encode());
            output.printResult(new Proved(wallet.getPublicKey(), responseHex), responseHex);
        }
    }
}
