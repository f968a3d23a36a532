package org.signonce.cli.common;

import org.signonce.protocol.api.ledger.BankReference;
import org.signonce.protocol.api.ledger.Operation;
import picocli.CommandLine.Option;

/** The mixin of the commands that redeem. */
@SuppressWarnings("NullAway.Init") // picocli injects the required options.
public final class RedemptionOptions {
    @Option(
            names = "--reference",
            required = true,
            paramLabel = "TEXT",
            description = "The bank reference of the payout. Commands with one reference redeem once.")
    private String reference;

    @Option(names = "--amount", required = true, paramLabel = "N", description = "The amount in minor units.")
    private long amount;

    public Operation.Redeem createOperation() {
        return new Operation.Redeem(new BankReference(reference), amount);
    }

    public String describeSuccess(boolean isRepeated) {
        return (isRepeated
                        ? "An earlier command has redeemed %s to reference '%s'; nothing was redeemed twice."
                        : "Redeemed %s to reference '%s'. The network's operator pays it out.")
                .formatted(amount, reference);
    }
}
