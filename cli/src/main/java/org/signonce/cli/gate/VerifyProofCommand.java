package org.signonce.cli.gate;

import java.io.IOException;
import java.util.HexFormat;
import java.util.concurrent.Callable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.NetworkOptions;
import org.signonce.cli.common.Output;
import org.signonce.protocol.codec.DecodeException;
import org.signonce.protocol.crypto.Hash;
import org.signonce.protocol.crypto.NetworkId;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.deferred.DoubleSpendProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "verify-proof", description = "Verify, offline, that an owner has signed two spends of one coin.")
final class VerifyProofCommand implements Callable<Integer> {
    private record Result(PublicKey owner, Hash deferredSpendId, Hash otherSpendId) {}

    @Mixin
    private final NetworkOptions network = new NetworkOptions();

    @Mixin
    private final Output output = new Output();

    @Parameters(paramLabel = "HEX", description = "The proof, from 'gate collect' or 'merchant double-spends'.")
    private String proofHex = "";

    @Override
    public Integer call() throws IOException {
        NetworkId networkId = network.readNetwork().parameters().networkId();
        DoubleSpendProof proof;
        try {
            proof = DoubleSpendProof.CODEC.decode(networkId, HexFormat.of().parseHex(proofHex));
        } catch (DecodeException | IllegalArgumentException exception) {
            throw new CommandException(ExitCode.USAGE, "malformed", "HEX is no proof: " + exception.getMessage());
        }
        if (!proof.verify()) {
            throw new CommandException(
                    ExitCode.REFUSED,
                    "invalid_proof",
                    "the spends do not conflict, or a signature is invalid on this network");
        }
        output.printResult(
                new Result(
                        proof.getOwner(), proof.deferred().id(), proof.other().id()),
                "Owner %s has signed the conflicting spends%n%s and%n%s."
                        .formatted(
                                proof.getOwner(),
                                proof.deferred().id(),
                                proof.other().id()));
        return ExitCode.OK;
    }
}
