package org.signonce.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.signonce.cli.common.RetryRecord;
import org.signonce.client.Ledger;
import org.signonce.client.Wallet;
import org.signonce.protocol.Lock;
import org.signonce.protocol.api.ledger.Operation;
import org.signonce.protocol.api.ledger.SignedOperation;
import org.signonce.protocol.crypto.SigningKey;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "fund", description = "Move funds from the wallet's ledger account into a new lock.")
final class FundCommand extends WalletSubcommand {
    @Option(names = "--amount", paramLabel = "N", description = "The amount (default: the whole account balance).")
    private @Nullable Long amount;

    @Option(
            names = "--issue",
            description = "First issue the amount to the account, with the local cluster's issuer key.")
    private boolean issuing;

    @Option(names = "--issuer-key", paramLabel = "FILE", description = "Like --issue, with the issuer key in FILE.")
    private @Nullable Path issuerKeyFile;

    @Option(names = "--committee", paramLabel = "ID", description = "The committee to use if it is healthy.")
    private @Nullable Integer committeeId;

    @Option(names = "--no-wait", description = "Return without waiting for the lock's confirmation.")
    private boolean skipsWait;

    @Override
    void execute() throws IOException {
        try (Wallet wallet = Wallet.open(readNetwork(), directory, CONFIG.withPreferredCommitteeId(committeeId))) {
            RetryRecord.runOnce(
                    directory, Arrays.asList("fund", amount, isIssuing()), output, retry -> fundLock(wallet, retry));
        }
    }

    private boolean isIssuing() {
        return issuing || issuerKeyFile != null;
    }

    private void fundLock(Wallet wallet, RetryRecord retry) throws IOException {
        if (isIssuing()) {
            issueFunds(wallet, retry);
        }
        long lockAmount = amount != null
                ? amount
                : retry.storeIfAbsent("amount", Long.class, wallet.refresh().account());
        if (lockAmount == 0 && amount == null) {
            throw new IllegalArgumentException("the account is empty; on a local cluster use --issue --amount N");
        }
        Lock lock = wallet.fund(lockAmount, "fund-" + retry.getNonce());
        if (!skipsWait) {
            createWaiter(wallet).awaitPendingFunds();
        }
        if (committeeId != null && committeeId != lock.committeeId()) {
            output.printProgress(
                    "Committee %d is unknown, retired or unhealthy, so the lock uses another".formatted(committeeId));
        }
        printBalance(wallet.getBalance());
    }

    private void issueFunds(Wallet wallet, RetryRecord retry) throws IOException {
        if (amount == null) {
            throw new IllegalArgumentException("--issue and --issuer-key need --amount");
        }
        SigningKey issuerKey = issuerKeyFile != null
                ? Wallet.readKey(issuerKeyFile)
                : loadLocalCluster("use --issuer-key").readIssuerKey();
        try (Ledger ledger = Ledger.connect(readNetwork())) {
            ledger.apply(SignedOperation.sign(
                    readNetwork().parameters().networkId(),
                    new Operation.Issue(wallet.getPublicKey(), amount),
                    retry.getNonce(),
                    issuerKey));
        }
    }
}
