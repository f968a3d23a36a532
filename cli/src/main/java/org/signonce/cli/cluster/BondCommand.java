package org.signonce.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.CommandException;
import org.signonce.cli.common.ExitCode;
import org.signonce.cli.common.RetryRecord;
import org.signonce.cluster.KeyFiles;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.Outcome;
import org.signonce.protocol.crypto.PublicKey;
import org.signonce.protocol.crypto.SigningKey;
import org.signonce.runtime.rpc.CallFailedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code signonce bond}. */
@Command(name = "bond", description = "Post, show and release the bonds from which claims against operators are paid.")
public final class BondCommand {
    private static final String OPERATOR_HELP = "The name of a registered operator.";

    /** The amount and the account of {@code bond post}. */
    static final class PostOptions {
        @Option(
                names = "--amount",
                paramLabel = "N",
                description = "The amount to add. Default: what is missing to the minimum bond.")
        private @Nullable Long amount;

        @Option(
                names = "--payer-key",
                paramLabel = "FILE",
                description =
                        "The key of the paying account, to which the bond returns. Default with --issue: the issuer's.")
        private @Nullable Path payerKeyFile;

        @Option(names = "--issue", description = "First issue the amount to the paying account, as the issuer.")
        private boolean issuesAmount;

        @Option(
                names = "--nonce",
                paramLabel = "N",
                description =
                        "Commands with the same nonce, payer and amount post once. Default: that of an unfinished run, or a new one.")
        private @Nullable Long nonce;
    }

    @Command(name = "show", description = "Print bonds, their claims and payers, and when they can be released.")
    void showBonds(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "OPERATOR", arity = "0..*", description = "Names. Default: every operator.")
                    @Nullable
                    List<String> operatorNames)
            throws IOException {
        try (RegistryClient registry = options.connect()) {
            Map<PublicKey, String> names = registry.fetchOperatorNames();
            List<BondView> bonds = (operatorNames == null ? names.values() : operatorNames)
                    .stream()
                            .map(name -> BondView.fetch(registry, name, RegistryClient.findOperatorKey(names, name)))
                            .toList();
            options.output.printResult(Map.of("bonds", bonds), BondView.formatTable(bonds));
        }
    }

    @Command(name = "post", description = "Add to an operator's bond from any ledger account.")
    void postBond(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "OPERATOR", description = OPERATOR_HELP) String operatorName,
            @Mixin PostOptions post)
            throws IOException {
        if (post.payerKeyFile == null && !post.issuesAmount) {
            throw new IllegalArgumentException("pass --payer-key, or --issue to pay with new money as the issuer");
        }
        SigningKey payerKey =
                post.payerKeyFile != null ? KeyFiles.readSigningKey(post.payerKeyFile) : options.readIssuerKey();
        try (RegistryClient registry = options.connect()) {
            PublicKey operator = RegistryClient.findOperatorKey(registry.fetchOperatorNames(), operatorName);
            List<?> arguments = Arrays.asList("bond post", operator, payerKey.getPublicKey(), post.amount, post.nonce);
            options.runOnce(post.payerKeyFile, arguments, retry -> {
                long amount = post.amount != null
                        ? post.amount
                        : retry.findValue("amount", Long.class)
                                .orElseGet(() -> getMissingAmount(BondView.fetch(registry, operatorName, operator)));
                submitBond(
                        registry,
                        new Operation.PostBond(operator, retry.storeIfAbsent("amount", Long.class, amount)),
                        payerKey,
                        post.issuesAmount ? options.readIssuerKey() : null,
                        post.nonce != null ? post.nonce : retry.getNonce());
                retry.markHalfDone();
                BondView bond = BondView.fetch(registry, operatorName, operator);
                options.output.printResult(
                        Map.of(
                                "posted_amount",
                                amount,
                                "payer",
                                payerKey.getPublicKey(),
                                "bond",
                                bond,
                                "resumed",
                                retry.isResumed()),
                        "Posted %d. The bond of %s is %d, and the minimum is %d."
                                .formatted(amount, operatorName, bond.amount(), bond.minBond()));
            });
        }
    }

    @Command(
            name = "release",
            description = "Return an operator's bond to the accounts that paid it, as that operator or as the issuer.")
    void releaseBond(
            @Mixin RegistryOptions options,
            @Parameters(paramLabel = "OPERATOR", description = OPERATOR_HELP) String operatorName)
            throws IOException {
        runBondRelease(options, operatorName, _ -> true);
    }

    /** Completes an unfinished release of the operator's bond, or starts one if {@code startsBondRelease} accepts the bond. */
    static void runBondRelease(RegistryOptions options, String operatorName, Predicate<BondView> startsBondRelease)
            throws IOException {
        try (RegistryClient registry = options.connect()) {
            PublicKey operator = RegistryClient.findOperatorKey(registry.fetchOperatorNames(), operatorName);
            options.runOnce(null, List.of("bond release", operator), retry -> {
                BondView bond = BondView.fetch(registry, operatorName, operator);
                if (retry.findValue("bond", BondView.class)
                                .filter(stored -> stored.amount() > 0)
                                .isPresent()
                        || startsBondRelease.test(bond)) {
                    // The earlier rules would pay the bond to the account of the voting key, which every node holds.
                    registry.fetchActivePolicy();
                    submitBondRelease(options, registry, retry, bond);
                }
            });
        }
    }

    private static long getMissingAmount(BondView bond) {
        if (bond.amount() >= bond.minBond()) {
            throw new CommandException(
                    ExitCode.USAGE,
                    "amount_required",
                    "nothing was posted: the bond of %s is %d, and the minimum is %d; pass --amount"
                            .formatted(bond.operator(), bond.amount(), bond.minBond()));
        }
        return bond.minBond() - bond.amount();
    }

    private static void submitBondRelease(
            RegistryOptions options, RegistryClient registry, RetryRecord retry, BondView currentBond)
            throws IOException {
        BondView bond = retry.storeIfAbsent("bond", BondView.class, currentBond);
        String operatorName = bond.operator();
        if (bond.amount() == 0) {
            throw RegistryClient.createRefusal(
                    Outcome.INSUFFICIENT_FUNDS, "nothing was released: the bond of %s is 0".formatted(operatorName));
        }
        long height = registry.applyOperation(
                registry.signOperation(
                        new Operation.ReleaseBond(bond.operatorKey()),
                        retry.getNonce(),
                        options.readIssuerOrOperatorKey(operatorName)),
                outcome -> outcome == Outcome.BOND_FROZEN
                        ? RegistryClient.createRefusal(
                                outcome,
                                "the bond of %s can be released only %s"
                                        .formatted(operatorName, bond.describeBondRelease()))
                        : RegistryClient.describeRefusal(outcome));
        options.output.printResult(
                Map.of(
                        "height",
                        height,
                        "released_amount",
                        bond.amount(),
                        "payers",
                        bond.payers(),
                        "resumed",
                        retry.isResumed()),
                "Released %d from the bond of %s".formatted(bond.amount(), operatorName)
                        + bond.payers().stream()
                                .map(payer -> "\n  %d to account %s".formatted(payer.amount(), payer.account()))
                                .collect(Collectors.joining()));
    }

    /** Issues the amount first if {@code issuerKey} is given. */
    private static void submitBond(
            RegistryClient registry,
            Operation.PostBond posting,
            SigningKey payerKey,
            @Nullable SigningKey issuerKey,
            long nonce) {
        PublicKey payer = payerKey.getPublicKey();
        try {
            if (issuerKey != null) {
                registry.submitOperation(
                        registry.signOperation(new Operation.Issue(payer, posting.amount()), nonce, issuerKey),
                        RegistryClient::describeRefusal);
            }
            registry.applyOperation(
                    registry.signOperation(posting, nonce, payerKey),
                    outcome -> registry.describeDebitRefusal(outcome, payerKey, posting.amount()));
        } catch (CallFailedException exception) {
            if (!exception.getCode().isRetryable()) {
                throw exception;
            }
            throw new CommandException(
                    ExitCode.UNAVAILABLE,
                    "outcome_unknown",
                    "%s. The bond may be posted; repeat this command, which posts it once"
                            .formatted(exception.getMessage()));
        }
    }
}
